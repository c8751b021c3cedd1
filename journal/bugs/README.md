# Bugs

Each file has the symptom and the cause of one bug, and its fix if it has one. They are sorted by ID. An ID with a hyphen, such as A-1, is unrelated to the one without.
The [README](../../README.md#known-issues) says which bugs are open.

- [A1: an SOA prerequisite passed after the zone had changed](A1-soa-prerequisite.md)
- [A2: NXDOMAIN failed validation after a deletion](A2-stale-denial.md)
- [A3: an accepted update made every later backup unrestorable](A3-unrestorable-backups.md)
- [A4: `restore --accept-incomplete` failed for a signed zone](A4-incomplete-signed-backup.md)
- [A5: `restore --replace` reverted a zone's settings, and could drop its keys](A5-restore-reverts-settings.md)
- [A6: a restore yielded a zone that did not validate](A6-restore-with-retired-ksk.md)
- [A7: `zone sign --key` broke the chain of trust, or dropped keys](A7-takeover-breaks-chain.md)
- [A8: a stale ZONEMD record was served and signed](A8-stale-zone-digest.md)
- [A9: a new ZSK signed before the secondaries could have it](A9-early-zsk.md)
- [A10: a mass deletion pruned the history that could undo it](A10-mass-deletion-prunes-history.md)
- [A11: `shard recover` succeeded while it skipped lost shards](A11-recovery-skips-lost-shards.md)
- [A12: the API answered 204 to settings that it ignored](A12-ignored-settings.md)
- [A13: a machine that is resumed from a memory snapshot returns with old state](A13-resumed-memory-snapshot.md)
- [A-1: an overload collapsed relayed reads](A-1-overload-collapses-relayed-reads.md)
- [A-2 and J32: distance was taken for congestion](A-2-distance-taken-for-congestion.md)
- [B1: a gateway's certificate was nearly an administrator's](B1-gateway-administers.md)
- [B2: rolling both keys did not end a compromise](B2-rollovers-after-compromise.md)
- [B3: the documented registrar key could redirect the zone](B3-registrar-key-redirects-the-zone.md)
- [B4: a token for one zone deleted it with its keys, and a limited token exported it](B4-limited-tokens.md)
- [B5: backups held TSIG secrets unencrypted, and a removed signer could open every later one](B5-unencrypted-backups.md)
- [B6: responses to one network had no total limit](B6-total-response-limit.md)
- [B7: the cookie secret never changed](B7-constant-cookie-secret.md)
- [B-1: updates that added no data filled the disks](B-1-replacements-fill-disks.md)
- [B-2 and B-6: TCP stalled on a path with a smaller MTU](B-2-tcp-path-mtu.md)
- [B-3: a truncated file replaced a zone](B-3-truncated-replacement.md)
- [B-4: a command left a served DS record without its key](B-4-unmatched-ds.md)
- [B-5: no NOTIFY arrived if the sequencer's server could not reach a secondary](B-5-notify-from-isolated-server.md)
- [B-7: the kernel filter did not load on Linux 6.1](B-7-verifier-of-linux-6.1.md)
- [B-8: AF_XDP dropped every query while the process was ready](B-8-xdp-drops-queries.md)
- [B-9: the memory guard missed a limit that several processes share](B-9-shared-memory-limit.md)
- [B-10: `backup -` wrote a file, and `--replace` replaced a symbolic link](B-10-backup-to-pipes-and-links.md)
- [B-11: a PKCS #11 key without a public object was generated again](B-11-pkcs11-key-without-public-object.md)
- [B-12: `cert revoke` locked out running servers](B-12-revocation-of-used-certificates.md)
- [B-15: an armored backup was an invalid ZIP file, and a long EXPIRE caused no warning](B-15-armored-backup-and-soa-expire.md)
- [B-15: the socket filter did not attach with many exempt networks](B-15-socket-filter-exempt-networks.md)
- [C1: transactions bypassed the protection of full disks](C1-transactions-on-full-disks.md)
- [C2: one server that was low on disk stopped all serials and transfers](C2-low-disk-stops-serials.md)
- [C3: one partly connected server stopped serials, transfers and the renewal](C3-partly-connected-server-stops-services.md)
- [C4: updates of the apex starved the serial](C4-apex-updates-starve-the-serial.md)
- [C5: a secondary zone expired or stopped following while its primary answered](C5-secondary-stops-following.md)
- [C6: a suspended domain could not be delegated again in a signed zone](C6-delegation-at-a-split-point.md)
- [C7: cut-off relays and combiners raised p99 to 415 ms](C7-cut-off-relays.md)
- [C8: a flooded front end dropped existing names while the source of its name filter was paused](C8-paused-filter-source.md)
- [D1: one client's TCP connections starved a server's UDP lookups](D1-tcp-starves-udp.md)
- [D2: delegations with many hosts made other lookups late](D2-large-delegations-delay-lookups.md)
- [D3: referrals lacked their sibling glue if providers had many hosts](D3-referrals-lack-glue.md)
- [D4: random labels below existing delegations passed the admission](D4-flood-below-delegations.md)
- [D5: the admission dropped new networks while CPU time was free](D5-new-networks-dropped.md)
- [D6: the admission dropped nonexistent names while CPU time was free](D6-absent-names-dropped.md)
- [D7: a rebuild raised lookup p99 above 200 ms](D7-rebuild-storm.md)
- [D8: a catch-up made lookups late](D8-catch-up-delays-lookups.md)
- [D9: memory grew with every update while two servers were down](D9-memory-during-an-outage.md)
- [E1: signed updates were shed across sites while CPU time was free](E1-signed-updates-shed.md)
- [E2: across sites, no serial came for a minute](E2-no-serial-across-sites.md)
- [F3: an import with expired or wrong signatures replaced a valid zone](F3-bogus-import.md)
- [F7: `status` and the dashboard said "healthy" when they should not](F7-untrue-status.md)
- [J1: the disaster runbook reverted every intact group](J1-restore-reverts-intact-groups.md)
- [J2: an outdated export replaced a zone without a question, once the zone's ID had changed](J2-outdated-export.md)
- [J3: two clients got NOERROR for one conditional update](J3-equal-conditional-updates.md)
- [J4 and N112: later bytes revived an update that had timed out](J4-later-bytes-revive-an-update.md)
- [J5: a restored former member counted as a third failure](J5-restored-former-member.md)
- [J6: between distant sites, referrals lacked glue and negative answers kept an old SOA record](J6-distant-optional-reads.md)
- [J7: `shard accept-loss` left wrong child counters and a broken chain](J7-accepted-loss-wrong-answers.md)
- [J8: a secondary that loaded an export diverged under the same serial](J8-export-between-serials.md)
- [J9: some answers have no version (open)](J9-answers-without-a-version.md)
- [J10: two wrong clocks could date the signatures](J10-two-wrong-clocks.md)
- [J12: after a power loss that one server does not survive, four intact ones wait](J12-wait-after-a-power-loss.md)
- [J13: an outage of the metadata group just after an import failed the whole zone](J13-unpublished-commit.md)
- [J14: one group's outage stopped the renewal, and discarded every zone's history](J14-outage-discards-history.md)
- [J15: a rolling restart failed a running export, backup or AXFR](J15-rolling-restart-fails-exports.md)
- [J16: one accepted update made `zone sign` refuse all others](J16-signing-refuses-updates.md)
- [J17: some hot names are not combined (partly fixed)](J17-hot-names-not-combined.md)
- [J18: concurrent imports, transfers or signed updates raise lookup p99 above 200 ms](J18-concurrent-work-delays-lookups.md)
- [J19: the admission drops ordinary queries in some floods (partly fixed)](J19-admission-drops-ordinary-queries.md)
- [J20: sibling glue, CNAME records and wildcards took up to three round trips (partly fixed)](J20-several-round-trips.md)
- [J21: lookups failed on a path with a smaller MTU if ICMP was filtered](J21-path-mtu-without-icmp.md)
- [J22: updates timed out for over 15 s after the latency between servers rose](J22-updates-after-a-rise-in-latency.md)
- [J23: slow IXFR clients took 3 GiB, and one token's stalled uploads blocked the others](J23-unshared-memory.md)
- [J24: nothing checked memory before an import](J24-import-exhausts-memory.md)
- [J28: a replayed peer read reflected 48 times its size at a third party](J28-replayed-read-amplification.md)
- [J29: a server whose clock was behind rejected the certificates](J29-clock-behind-rejects-certificates.md)
- [J30: imports failed although every server was up](J30-imports-fail-on-healthy-fleet.md)
- [J31: updates paused for 7 s without a known cause](J31-unexplained-pause-of-updates.md)
- [J32: a step in latency sheds lookups, and a few failed in a healthy or rebuilding fleet](J32-rare-failures-in-healthy-fleet.md)
- [J33: the serial wrapped to 0, and a signature validity below the TTL passed silently](J33-serial-zero-and-short-validity.md)
- [K1: a repair after three lost disks can leave an update of several names applied in part (partly fixed)](K1-repair-divides-an-update.md)
- [K2: a revoked group returns old data if three of its clocks lose time (open)](K2-three-wrong-clocks.md)
- [K6: an unsigned zone kept a ZONEMD record that had become outdated at format 2](K6-outdated-digest-of-an-unsigned-zone.md)
- [K7: `zone changes` omits an update that changes only the serial (open)](K7-changes-omit-a-serial.md)
- [K14: a gateway held the TSIG keys for the primaries of secondary zones](K14-gateway-holds-the-key-of-a-primary.md)
- [K17: revoking a certificate or a token does not end its rules](K17-rules-outlast-a-revocation.md)
- [K23: the third level of pressure, or a large round, dropped acknowledged changes from the history](K23-pressure-drops-acknowledged-history.md)
- [N1: overlapping commands on one zone undid each other](N1-overlapping-zone-commands.md)
- [N2: a backup with a large zone beyond 4 GiB could not be restored](N2-zip64-offset.md)
- [N3: copies of one update got different results after a split](N3-copies-after-a-split.md)
- [N4: an update that got REFUSED was applied later](N4-refusal-without-receipt.md)
- [N5: a catch-up skipped receipts at a page boundary](N5-catch-up-skips-receipts.md)
- [N6: an outdated `if_version` passed at the apex](N6-outdated-apex-version.md)
- [N7: a redeployed gateway used the catalog of another cluster](N7-foreign-cached-catalog.md)
- [N8: overlapping `node remove` commands removed every signer](N8-overlapping-signer-removals.md)
- [N9: private keys were acknowledged on two disks](N9-keys-on-two-disks.md)
- [N10: `node confirm` discarded an update that an intact disk held](N10-confirmation-after-lost-sync.md)
- [N11: a crash during a move gave a shard two leaders](N11-unsaved-commit-index.md)
- [N12: a backup mixed a zone's settings, records and keys from different moments](N12-backup-mixes-moments.md)
- [N13: a truncated gzip or xz file was imported as complete](N13-truncated-compressed-input.md)
- [N14: `shard recover` rolled back acknowledged updates in intact groups](N14-lost-status-record.md)
- [N15: `shard accept-loss` left a zone without an SOA record](N15-accepted-loss-without-soa.md)
- [N16: `dev --dir` replaced the secrets of a deployment](N16-dev-replaces-deployment.md)
- [N17: one replaced disk and two flipped bytes lost most of a group](N17-corrupt-block-discards-the-disk.md)
- [N18: a true `if_version` or SOA prerequisite failed](N18-true-condition-fails.md)
- [N19: the fallback AXFR took a secondary zone back to an older serial](N19-full-transfer-lowers-serial.md)
- [N20: one referral showed half of an update in its sibling glue](N20-torn-sibling-glue.md)
- [N21: `GET` of a zone with a subtree token showed half of an update](N21-subtree-reads.md)
- [N22: after many deletions in a signed zone, updates failed and signatures expired](N22-emptied-pages.md)
- [N23: a valid new, rotated or reimported credential was rejected](N23-valid-credential-rejected.md)
- [N24: the disaster runbook, or an incomplete backup, lowered the serial](N24-recovery-lowers-serial.md)
- [N25: a restore froze a zone that the first release held with DNSSEC records](N25-restore-infers-signing.md)
- [N26: a file that was signed again under the same serial was accepted](N26-repeated-serial.md)
- [N27: an aborted export looked complete over HTTP/1.0](N27-aborted-http10-response.md)
- [N28: the Go client returned a proxy's cached answer after its own update](N28-client-cached-answer.md)
- [N29: the Go client altered records that it had looked up](N29-client-alters-records.md)
- [N30: `Replace` of the apex NS records succeeded and kept the old ones](N30-client-replace-apex.md)
- [N31: `EXTEND` of a CNAME record deleted the existing one](N31-extend-replaces-cname.md)
- [N32: concurrent changes of a zone's settings lost one](N32-concurrent-settings.md)
- [N33: `node remove --gateway` succeeded and withdrew nothing](N33-gateway-removal.md)
- [N34: eight queries a second for one large delegation took a front end out of service](N34-quadratic-referral.md)
- [N35: one valid `PATCH` stopped the updates of every zone in its group](N35-quadratic-evaluation.md)
- [N36: wildcards at split points stalled all zones, and could make the catalog unreadable](N36-flags-of-split-points.md)
- [N37: a client that disconnected during a read stopped the zone's updates for 5 s](N37-abandoned-barrier.md)
- [N38: no rollover finished in a zone that was imported periodically](N38-imports-restart-rollovers.md)
- [N39: `zone keys policy` canceled a requested ZSK rollover](N39-policy-cancels-rollover.md)
- [N40: a small flood from unused addresses of the server's subnet displaced all responses](N40-unresolved-neighbors.md)
- [N41: idle connections made a server exit if it had 4,096 file descriptors](N41-descriptor-limit.md)
- [N42: with two servers down, a signed zone got SERVFAIL at 2,000 lookups a second](N42-stream-read-collapse.md)
- [N43: `cluster upgrade` crashed the metadata group if format 1 held a signed zone with a split point](N43-upgrade-of-a-signed-zone.md)
- [N44: one `data_dir` of another cluster stopped the whole cluster](N44-foreign-data-directory.md)
- [N45: updates of the apex made every wildcard answer SERVFAIL](N45-busy-apex-fails-wildcards.md)
- [N46: a deep subtree could never change again between distant sites](N46-deep-split-timeout.md)
- [N47: a closed log pipe killed the process, and so did SIGHUP](N47-closed-log-pipe.md)
- [N48: a blocked log at one server stopped the renewal of signatures](N48-blocked-log.md)
- [N49: a power loss during a move left shards waiting for a server that was up](N49-learner-without-its-id.md)
- [N50: moves ignored disk pressure, and the receiver exited](N50-move-to-a-full-disk.md)
- [N51: an update that named an unavailable group made names of healthy groups SERVFAIL](N51-locks-without-a-status-shard.md)
- [N52: a failed update of the SOA record or a wildcard took away the answers of healthy groups](N52-failed-update-withdraws-answers.md)
- [N53: with NSEC3, the failure of one group failed positive answers of another](N53-nsec3-page-blocks-answer.md)
- [N54: queries for a failed group displaced a third of a healthy group's](N54-failed-group-displaces-lookups.md)
- [N55: bulk updates that named an unavailable group failed those of healthy groups](N55-bulk-updates-hold-the-budget.md)
- [N56: a shard in a joint configuration could be neither served nor recovered](N56-joint-configuration.md)
- [N57: an interrupted `shard recover` left members frozen for good](N57-interrupted-recovery.md)
- [N58: one damaged zone stopped the serials and transfers of every restored zone](N58-damaged-zone-stops-serials.md)
- [N59: after `shard accept-loss`, there was no serial until an update arrived](N59-idle-sequencer-misses-generation.md)
- [N60: there was no recovery when three machines of a group were gone with their addresses](N60-servers-gone.md)
- [N61: a reinstalled server never rejoined once its founding peers were gone](N61-reinstalled-server-knows-no-peer.md)
- [N62: an obsolete replica blocked all moves to its server](N62-obsolete-replica.md)
- [N63: a second `node replace` of one server never received its shards](N63-second-replacement.md)
- [N64: a rebuild over a slow link collapsed under its own retries](N64-rebuild-over-a-slow-link.md)
- [N65: moving a secondary zone to a working primary expired it again](N65-former-primary-expires-zone.md)
- [N66: an update that needed a child counter starved behind younger ones](N66-counted-update-starves.md)
- [N67: queries for large names raised the memory of a server to 1.7 GiB](N67-large-value-memory.md)
- [N68: `Client.Update` blocked far beyond its timeout](N68-client-update-timeout.md)
- [N69: a truncated table file stopped a running server](N69-truncated-table-file.md)
- [N70: a key file without key material made `zone sign` panic](N70-empty-key-file.md)
- [N71: two lossy servers made lookups late across sites](N71-lossy-members-across-sites.md)
- [N72: two servers that had lost only TCP made lookups late](N72-members-without-tcp.md)
- [N73: deleting a zone freed no space on a nearly full disk](N73-deletion-frees-no-space.md)
- [N74: one accepted update stopped every Knot secondary](N74-update-that-knot-rejects.md)
- [N75: a stalled first primary delayed every secondary zone](N75-stalled-first-primary.md)
- [N76: a Go client that only sent updates never avoided a failed front end across sites](N76-client-update-failover.md)
- [N77: `cluster regroup` did nothing, or created groups that shared four servers](N77-regroup-does-nothing.md)
- [N78: an update far above the size limit got "outcome unknown"](N78-oversized-update-unknown-outcome.md)
- [N79: `GET` with `rrset_name` returned DNSSEC records that cannot be written back](N79-read-returns-maintained-records.md)
- [N80: `config check` ignored the signing secret](N80-config-check-signing-secret.md)
- [N81: ordinary `pzstd` files and private key files were refused](N81-refused-input-files.md)
- [N82: a query without EDNS could get a UDP response of 807 bytes](N82-oversized-tsig-error.md)
- [N83: an update that changed nothing raised the serial](N83-serial-without-change.md)
- [N84: `node add` could not be repeated after exit code 3](N84-node-add-cannot-be-repeated.md)
- [N85: a restore served an expired secondary zone again](N85-restore-revives-expired-zone.md)
- [N86: the first update after `zone promote` never reached the former primary](N86-update-after-promotion.md)
- [N87: after a restore, a resent update undid a later one](N87-replay-after-restore.md)
- [N88: a credentials file that was once unreadable was never adopted](N88-unreadable-credentials.md)
- [N89: with the shards of 600 servers across sites, Knot could not transfer a small zone](N89-silent-transfer.md)
- [N90: one slow AXFR client made the transfers of other zones time out across sites](N90-slow-client-takes-the-scans.md)
- [N91: the Go client failed a truncated lookup without asking a healthy front end](N91-client-tcp-failover.md)
- [N92: a zone that had grown by updates kept only 1 MiB of history](N92-short-history-of-grown-zone.md)
- [N93: 250 stalled readers delayed the exports of every other zone by 20 s](N93-stalled-readers.md)
- [N94: a `PATCH` of 17 MiB got no 413, and two UDP rules failed behind a PROXY header](N94-request-limits.md)
- [N95: replacing the signers one at a time lost every private key](N95-signers-without-keys.md)
- [N96: an export from the HTTP API bypassed the safeguards of an import](N96-api-export-without-comments.md)
- [N97: one start before the disks were mounted made three intact disks stale](N97-unmounted-start-in-two-groups.md)
- [N98: a refused `restore --replace` had already reverted other zones](N98-refused-restore-applies-partly.md)
- [N99: `backup` saved nothing while the signers were down](N99-backup-needs-signers.md)
- [N100: a gateway stayed unready for up to 38 s after the first import](N100-gateway-not-ready.md)
- [N101: six minor promises failed](N101-minor-promises.md)
- [N102: overlapping rotations lost the signing secret](N102-overlapping-secret-rotations.md)
- [N103: deleting a placeholder dropped the keys of the deleted zone](N103-placeholder-drops-keys.md)
- [N104: a secondary zone expired when its primary lowered the EXPIRE field](N104-lowered-expire-field.md)
- [N105: one bogus serial stopped a secondary zone for good](N105-bogus-intermediate-serial.md)
- [N106: a registrar's key could change a name server of the zone long after it was added](N106-outdated-name-server-list.md)
- [N107: a secondary zone expired although its fallback primary was healthy](N107-expiry-beside-healthy-fallback.md)
- [N108: `zone import --follow` ignored the primary's time to expiry](N108-import-ignores-expire-option.md)
- [N109: a standby KSK survived the response to a compromise](N109-compromised-standby-key.md)
- [N110: the restore of a deleted secondary zone reopened its transfers](N110-deleted-secondary-access.md)
- [N111: a restore lowered the serial of a zone that is signed elsewhere](N111-restore-lowers-signed-serial.md)
- [N112: closing a TLS session revived an update that had timed out](N112-tls-close-revives-an-update.md)
- [N113: a retry with `if_version` 0.0 applied twice](N113-retry-of-a-creation.md)
- [N114: the API ignored parts of a request](N114-api-ignores-input.md)
- [N115: one dead primary aborted the transfers of other zones](N115-move-aborts-transfers.md)
- [N116: a DNAME record at a delegation stopped a secondary zone](N116-dname-at-cut-stops-secondary.md)
- [N117: the referral of a split delegation needs the group of each of its name servers (partly fixed)](N117-split-delegation-needs-every-group.md)
- [N118: another cluster's later archive replaced the served keys](N118-later-archive-reverts-keys.md)
- [N119: `zone undo` overwrote changes that arrived after its preview](N119-undo-overwrites-later-change.md)
- [N120: a split delegation lacked glue that a nested zone covers](N120-glue-below-nested-zone.md)
- [N121: a split point that was created together with its parent got no mirrors](N121-nested-split-without-mirror.md)
- [N122: mirrors stayed outdated once their stripe had been at its size limit](N122-full-mirror-stays-outdated.md)
- [N123: an SOA query for an alias of the apex got an outdated serial](N123-serial-from-mirror.md)
- [N124: a rotation wrote back an outdated scope](N124-rotation-restores-scope.md)
- [N125: the Go client's compare-and-swap had no condition for an absent name](N125-empty-condition.md)
- [N126: the previous release damaged the disks of an upgraded cluster](N126-old-build-opens-upgraded-disks.md)
- [N127: a secondary zone with an apex wildcard accepted a name without signatures](N127-missing-signature-below-wildcard.md)
- [N128: a backup from the start of an algorithm rollover counted as current](N128-backup-of-unpublished-keys.md)
- [N129: a restore reverted an intact secondary zone](N129-restore-reverts-secondary.md)
- [N130: a leader that had lost UDP stopped every evacuation of its group](N130-leader-without-udp.md)
- [N131: after a fleet had shrunk, a value and both its mirrors could lie in one group](N131-mirrors-in-one-group.md)
- [N132: a name's version went backwards between front ends](N132-version-below-occluding-split-point.md)
- [N133: NXDOMAIN for a deleted name could hold that name's NSEC3 record](N133-denial-with-deleted-owner.md)
- [N134: a server that had restarted since its evacuation made no offer](N134-restarted-server-makes-no-offer.md)
- [N135: replacing the NS records beside a hidden DNAME record deleted the delegation](N135-replacement-exposes-dname.md)
- [N136: for 30 s after a primary's timeout, its NOTIFY was lost](N136-notify-after-timeout.md)
- [N137: one dead primary still aborted a long incremental transfer of another zone](N137-move-aborts-incremental-transfer.md)
- [N138: a name's version went backwards below a cut at a split point](N138-version-below-cut.md)
- [N139: the import of one edited export discarded that of another](N139-equal-exports.md)
- [N140: one failed read of the apex put an old list of name servers back in use](N140-failed-read-renews-name-servers.md)
- [N141: a small update of large names stalled every leader](N141-small-change-of-a-large-name.md)
- [N142: the API created a zone from a truncated export](N142-api-creates-truncated-export.md)
- [N143: a replacement repeated a serial if the sequencer was behind](N143-serial-after-a-seal-timeout.md)
- [N144: the directory below a mount point made the intact disk stale](N144-directory-below-a-mount-point.md)
- [N145: a restore gave a zone with foreign signatures the backup's retired KSK](N145-restore-over-foreign-signatures.md)
- [N146: `--stale` applied again after a rewrite from memory](N146-stale-flag-after-a-rewrite.md)
- [N147: during a rolling upgrade, an applied update got REFUSED](N147-cut-at-a-split-point-before-the-upgrade.md)
- [N148: equal conditional updates of a signed zone both got NOERROR](N148-equal-updates-in-a-signed-zone.md)
- [N149: the recommended repair of a secondary zone was refused](N149-secondary-repair-refused.md)
- [N150: `shard recover` lost the last command](N150-recovery-loses-last-command.md)
- [N151: a repair lowered a serial that an update had raised by over 2^30](N151-raised-serial.md)
- [N151: the repair of a zone could still lower or repeat its serial](N151-repair-lowers-serial.md)
- [N152: a reinstalled server without shards never rejoined](N152-reinstalled-drained-server.md)
- [N153: a restore of the cluster's own backup stopped the updates of every zone](N153-own-backup-stops-updates.md)
- [N154: a cut-off front end kept an old list of the zone's name servers](N154-cut-off-front-end-keeps-name-servers.md)
- [N155: a start on the directory from which a disk was copied retired that disk](N155-start-on-an-older-copy.md)
- [N156: a stalled rebuild blocked the rebuild of a healthy group](N156-stalled-rebuild-blocks-others.md)
- [N157: refreshes that waited for a slot kept the follower on a cut-off server](N157-queued-refreshes-postpone-move.md)
- [N158: a resumed export showed later records under its old serial](N158-resumed-export-over-a-gap.md)
- [N159: the fault of N51 recurred once for each shard of a failed group](N159-each-failed-shard-locks-names.md)
- [N160: an abandoned move blocked the evacuations of its shards](N160-abandoned-move-blocks-evacuation.md)
- [N161: the large names of a failed group shed the large reads of healthy groups](N161-failed-group-sheds-large-reads.md)
- [N162: the limit for unresolved neighbors hit routed clients, and did not end](N162-neighbor-limit-outlasts-flood.md)
- [N163: a server that crashed during `node confirm` was not waived](N163-confirmation-during-a-crash.md)
- [N165: a gateway behind NAT failed lookups while it reached two servers only by UDP](N165-nat-gateway-without-tcp.md)
- [N166: a client without a token could exclude every other client of the HTTP port](N166-anonymous-http-connections.md)
- [N167: a NOTIFY whose transfer failed waited for REFRESH](N167-failed-notify-waits-for-refresh.md)
- [N168: a slow transfer kept the follower on a cut-off server](N168-slow-transfer-postpones-move.md)
- [N169: a secondary zone refused full transfers after its backlog was discarded](N169-discarded-backlog-blocks-axfr.md)
- [N170: one zone whose apex is contended delayed the serials of every zone](N170-one-slow-serial-delays-every-zone.md)
- [N171: on a slow cluster, a full transfer began after its client had given up](N171-late-first-message-of-a-transfer.md)
- [N172: fault scenarios got less CPU time than their load needs](N172-fault-scenarios-without-cpu-time.md)
- [N173: a receiver whose syncs hang blocked every evacuation of its shards](N173-receiver-whose-syncs-hang.md)
- [N174: a member whose syncs hang was never replaced](N174-member-whose-syncs-hang.md)
- [N175: an interruption of a slow link collapsed a rebuild](N175-interruption-collapses-slow-rebuild.md)
- [N176: zones with a healthy fallback expired behind the zones of a silent primary](N176-fallback-waits-behind-silent-primary.md)
- [N177: a large routing table delayed the limit for unresolved neighbors](N177-many-routes-delay-neighbor-limit.md)
- [N178: an early copy of a conditional update gets SERVFAIL (open)](N178-early-copy-gets-servfail.md)
- [N179: on slow disks, the return of a leadership failed and paused the shard](N179-leadership-returns-fail-on-slow-disks.md)
- [N180: a full write buffer caused elections on slow disks](N180-full-write-buffer-causes-elections.md)
- [N181: a front end did not find a group whose members were all replaced](N181-replaced-group-not-found.md)
- [N182: a retry applied twice if its `if_version` was on a name that it left unchanged](N182-retry-with-an-unchanged-name.md)
- [N183: each move of the follower aborted a transfer from the fallback](N183-move-aborts-transfer-from-fallback.md)
- [N184: a full receive window revived an update that had timed out](N184-full-window-revives-an-update.md)
- [N185: SIGHUP ended a process that was starting](N185-early-sighup.md)
- [N186: a leader that reached no receiver evacuated nobody](N186-leader-reaches-no-receiver.md)
- [N187: a slow move blocked the evacuations of its shards](N187-slow-move-blocks-evacuation.md)
- [N188: a change of the former primary committed after a promotion](N188-delta-commits-after-promotion.md)
- [N189: a power loss removed the directory of the first withheld TSIG key](N189-unsynced-directory.md)
- [N190: one zone's transfer list failed every search for records](N190-search-fails-for-one-zone.md)
- [N191: a server with a stalled disk blocked a drain, and `status` did not show it](N191-stalled-server-attracts-moves.md)
- [N192: members whose syncs outlasted a write were never replaced](N192-syncs-slower-than-a-write.md)
- [N193: `zone undo` reported a failure as a kept RRset](N193-undo-hides-a-failure.md)
- [N194: `zone undo` missed a deletion and a new registration within one serial](N194-undo-misses-changes-in-one-serial.md)
- [N195: a backup from before the signing was restored unsigned over a placeholder](N195-placeholder-hides-deleted-keys.md)
- [N196: a standby cluster stopped following the keys of the archive](N196-standby-keeps-outdated-ksk.md)
- [N197: an interrupted restore lost the labels of a zone](N197-interrupted-restore-loses-labels.md)
- [N198: a front end waited 1 s before it asked its peers for a catalog version](N198-slow-fetch-of-a-catalog-version.md)
- [N199: a new connection was refused although idle ones existed](N199-idle-connection-behind-busy-ones.md)
- [N200: a flood under an apex wildcard displaced existing names with a rare prefix](N200-wildcard-flood-refuses-existing-names.md)
- [N201: at format 2, a new serial made an outdated condition on the apex hold again](N201-serial-revives-a-condition.md)
- [N202: a retry applied twice if its `if_version` was on an element without records](N202-retry-with-an-empty-guard.md)
- [N203: a flood that was partly under an apex wildcard was admitted whole](N203-two-zone-flood-is-admitted.md)
- [N204: a slow primary was never followed again after one timeout](N204-slow-primary-never-recovers.md)
- [N205: a receiver that gave an evacuation up kept the partial copies](N205-abandoned-evacuation-keeps-records.md)
- [N206: `shard recover` could leave the catalog's log without a restart](N206-recovery-skips-the-reseed.md)
- [N207: a later archive made retired keys active again](N207-archive-reactivates-retired-keys.md)
- [N208: a rebuild took the version from a split point without records](N208-rebuild-drops-a-version.md)
- [N209: `zone undo` kept records that two splits had moved](N209-undo-keeps-moved-records.md)
- [N210: a slow fallback delayed the changes of a healthy primary](N210-slow-fallback-delays-changes.md)
- [N211: a later archive reverted a rollover to the standby KSK](N211-archive-reactivates-retired-ksk.md)
- [N212: a replacement got the same serial as the zone that it replaced](N212-replacement-repeats-a-serial.md)
- [N213: one version of a name showed two values](N213-one-version-with-two-values.md)
- [N214: at format 2, a full transfer waited for uncommitted transactions](N214-transfer-waits-for-lock-holders.md)
- [N215: a slow primary's NOTIFY was discarded after its second outage](N215-outdated-probe-discards-a-notify.md)
- [N216: a standby cluster stopped following the keys after a backup during a rollover](N216-standby-keeps-removed-ksk.md)
- [N217: a slow move blocked the rebuild of a lost disk](N217-slow-move-blocks-disk-rebuild.md)
- [N218: a move of the follower cancels the probe of a slow primary (partly fixed)](N218-move-cancels-a-probe.md)
- [N219: an incremental transfer of a dead zone omitted changes](N219-history-of-a-dead-zone.md)
- [N220: `zone undo` deleted a name that was registered again after a split](N220-undo-misses-a-registration-after-a-split.md)
- [N221: `TestLookupsDoNotAllocate` failed now and then](N221-goroutine-count-of-a-test.md)
- [N222: a standby cluster ignored later keys after a restored algorithm rollover](N222-standby-after-an-algorithm-rollover.md)
- [N223: a slow learner blocked faster rebuilds of its shard](N223-slow-move-blocks-rebuild-of-its-source.md)
- [N224: a `PATCH` with `"if_version": null` was unconditional](N224-null-version-is-no-condition.md)
- [N225: AF_XDP responses could not pass a path with a smaller MTU](N225-xdp-forbids-fragmentation.md)
- [N226: in an overload, a network's UDP queries kept its TCP queries from being read](N226-udp-starves-tcp-of-its-network.md)
- [N227: a restore reverted a zone that is signed elsewhere without `--with-keys`](N227-restore-reverts-presigned-zone.md)
- [N228: a placeholder hid the last serial of a deleted zone from a restore](N228-placeholder-hides-last-serial.md)
- [N229: the rotated secret of an old cluster stopped the signers of a new one](N229-rotated-secret-of-another-cluster.md)
- [N230: the circuit breaker stayed open after a flood](N230-breaker-outlasts-flood.md)
- [N231: a killed backup whose clock was ahead blocked the updates of its zone](N231-barrier-from-a-wrong-clock.md)
- [N232: a withdrawal from a machine whose clock was ahead did not replace the datagram secret](N232-rotation-waits-for-a-wrong-clock.md)
- [N233: a controller whose clock was ahead aborted every import](N233-controller-with-a-wrong-clock.md)
- [N234: a command that another rebuild overtook reported a malformed stripe](N234-replaced-zone-reported-as-malformed.md)
- [N235: two learners displaced each other indefinitely](N235-learners-displace-each-other.md)
- [N236: a server with a wrong clock served an expired secondary zone again](N236-expiry-on-a-wrong-clock.md)
- [N237: `/readyz` failed across distant sites](N237-readyz-fails-across-sites.md)
- [N238: an import from a machine whose clock was ahead stopped the updates of every zone](N238-import-from-a-wrong-clock.md)
- [N239: a replacement without the metadata group discarded later commands](N239-replacement-discards-later-commands.md)
- [N240: `shard recover --gone` chose a server with a stalled disk](N240-recovery-chooses-a-stalled-disk.md)
- [N241: a disk that alternated slow and fast syncs was never replaced](N241-alternating-slow-syncs.md)
- [N242: a learner that had lost its Raft ID recreated its replica at each heartbeat](N242-learner-recreates-its-replica.md)
- [N243: a disk error in a log rotation ended the process with a panic](N243-panic-in-a-log-rotation.md)
- [N244: after a power loss, an interrupted `shard recover` could not be repeated](N244-power-loss-during-a-recovery.md)
- [N245: a zone that was deleted during a restore returned without its settings](N245-restore-overlaps-deletion.md)
- [N246: across distant sites, a full transfer began after Knot had given up](N246-first-transfer-message-across-sites.md)
- [N247: across distant sites, a change of the SOA record or a first wildcard exceeded its deadline](N247-soa-update-across-sites.md)
- [N248: an incoming full transfer was not read while its zone was being frozen](N248-freeze-stalls-incoming-transfer.md)
- [N249: overlapping rotations left an invalid token in the cluster file](N249-overlapping-admin-rotations.md)
- [N250: a removed key in the cluster file blocked `node replace`](N250-removed-key-in-cluster-file.md)
- [N251: a restore took the KSK from a zone that is signed elsewhere](N251-restore-drops-foreign-ksk.md)
- [N252: a restore published a ZSK again that the operator had removed](N252-restore-republishes-a-removed-zsk.md)
- [N253: a standby cluster stopped following the keys after an interrupted restore](N253-interrupted-restore-stops-following-keys.md)
- [N254: `zone status` and `zone changes` still reported a malformed stripe](N254-overtaken-status-reports-corruption.md)
- [N255: a signature at an occluded name stopped a signed secondary zone](N255-occluded-signature-stops-secondary.md)
- [N256: a restore reverted the signing policy](N256-restore-reverts-the-signing-policy.md)
- [N257: the replacement of a replacement that never started was no signer](N257-replaced-replacement-is-no-signer.md)
- [N258: `stripedns-enable-xdp` could leave an invalid configuration](N258-enable-xdp-corrupts-the-configuration.md)
- [N259: a wrong clock dated backups and the history of zones](N259-dates-from-a-wrong-clock.md)
- [N260: a front end accepted names below an apex DNAME record that `zone undo` restored](N260-undo-restores-an-apex-dname.md)
- [N261: an import accepted a signed zone whose chain lacked a name](N261-incomplete-chain-is-imported.md)
- [N262: `record set --ttl 010` stored 8](N262-ttl-is-read-as-octal.md)
- [N263: an IXFR after `zone sign --key` gets the whole zone (open)](N263-takeover-needs-a-full-transfer.md)
- [N264: a group with late responses shed the lookups of other groups](N264-late-group-sheds-other-groups.md)
- [N265: a replacement's second start discards later commands](N265-second-start-skips-the-check.md)
- [N266: a slow learner blocked a faster rebuild across sites](N266-slow-learner-blocks-distant-rebuild.md)
- [N267: a replacement did not introduce itself, so later commands were lost](N267-replacement-does-not-introduce-itself.md)
- [N268: no test checked that a DNAME record at the apex hides an existing name](N268-conformance-case-lost-a-check.md)
- [N269: a standby cluster stopped following keys after `--with-keys` of an older backup](N269-older-keys-stop-a-standby.md)
- [N270: a trial request was addressed to server 0](N270-trial-to-an-unknown-voter.md)
- [N271: after a rotation of the datagram secret, a replacement discarded later commands](N271-rotation-hides-the-metadata-group.md)
- [N272: an SOA query with the EXPIRE option waited for the metadata group](N272-lookup-waits-for-the-clock.md)
- [N273: a replacement whose ID was removed passed its catalog on](N273-removed-replacement-passes-its-catalog-on.md)
- [N274: serials starved a change of the key records, and no signature was renewed meanwhile](N274-serials-starve-a-rollover.md)
- [N275: a covering NSEC3 record could be a minute old](N275-cached-covering-record.md)
- [N276: a valid signature over unusual record data was rejected](N276-valid-signature-rejected.md)
- [N277: a suspended `shard recover` froze the shard that another had recovered](N277-suspended-recovery-freezes-shard.md)
- [N278: NSEC records below a delegated split point stayed in the index](N278-occluded-nsec-below-a-split-point.md)
- [N279: the substitute of an interrupted recovery refused that shard for ever](N279-abandoned-substitute-stays-frozen.md)
- [N280: further accepted updates stopped a secondary](N280-secondary-rejects-record.md)
- [N281: a restore overwrote a credential that was created meanwhile](N281-restore-overwrites-a-new-credential.md)
- [N282: an irrelevant deletion made a restore fail](N282-outdated-deletion-refuses-a-restore.md)
- [N283: an NSEC chain that linked to an occluded name was refused](N283-chain-links-to-an-occluded-name.md)
- [N284: between sites, a killed import kept its zone frozen for minutes](N284-killed-import-freezes-distant-zone.md)
- [N285: the previous release did not recognize an outdated export of the new build](N285-old-import-of-new-export.md)
- [N286: the controller never challenges a stuck learner](N286-stuck-learner-blocks-a-drain.md)
- [N287: a repeated recovery did not restart the catalog log](N287-repeated-recovery-skips-the-log-restart.md)
- [N288: between distant sites, `zone sign` and `zone rebuild` never finished](N288-distant-signing-never-ends.md)
- [N289: an import with a wrong clock stopped or lowered a serial of format 1](N289-clock-serial-from-a-wrong-clock.md)
- [N290: a rebuild over a very slow link does not finish](N290-rebuild-over-a-very-slow-link.md)
- [N291: a resumed `shard recover --gone` started a second Raft group](N291-second-group-of-substitutes.md)
- [N292: a substitute that stalled in its restart refused that shard for ever](N292-restarted-substitute-blocks-a-drain.md)
- [N293: an interrupted rotation of the signing secret kept the signers from storing keys](N293-interrupted-secret-rotation.md)
- [N294: a failed recovery left its superseding catalog on the replacement](N294-failed-recovery-leaves-a-catalog.md)
- [N295: a recovery with replacements ignored the logs on the remaining disks](N295-replacement-ignores-remaining-logs.md)
- [N296: every signature was bogus in a zone whose name needs an escape](N296-escaped-apex-is-bogus.md)
- [N297: the restore of a new backup of the previous release waited for 5 minutes](N297-restore-waits-for-minutes.md)
- [N298: a restore without `--with-keys` replaced the KSK](N298-restore-undoes-with-keys.md)
- [N299: a deletion by the previous release made a restore fail](N299-old-deletion-refuses-a-restore.md)
- [N300: `node replace` and `shard recover` each required the other](N300-circular-advice-after-a-lost-replacement.md)
- [N301: an interrupted registration of replacements was not completed](N301-partial-registration.md)
- [N302: a suspended `shard recover --gone` restarted a healthy shard from its outdated plan](N302-outdated-plan-recovers-a-healthy-shard.md)
- [N303: a backup could erase the mark of a concurrent command on the keys](N303-backup-erases-a-key-command.md)
- [N304: after a repair, a resent update undid a later one](N304-replay-after-repair.md)
- [N305: a secondary zone took a full transfer for each serial while its primary signed it](N305-full-transfers-during-incremental-signing.md)
- [N306: a drained server became a member a minute later](N306-drained-server-joins-later.md)
- [N307: one receiver that could not rebuild stopped the controller's other moves](N307-stuck-receiver-stops-all-moves.md)
- [N308: without a surviving member, a restarted substitute still blocked a drain](N308-restarted-substitute-of-a-whole-group.md)
- [N309: after a repair, the copy of an update from after the backup was applied again](N309-later-update-replayed-after-repair.md)
- [N309: after three lost disks, an imported zone applied the copy of an earlier update](N309-replay-after-import.md)
- [N310: a standby cluster does not follow the keys of its upgraded source](N310-standby-of-an-upgraded-source.md)
- [N311: the replica of an abandoned recovery hid the group that served](N311-stray-replica-hides-the-group.md)
- [N312: the recovery of a whole group took 55 s instead of 10 s](N312-slow-recovery-of-a-whole-group.md)
- [N313: the loss of a signer during a rotation blocked both the rotation and `node remove`](N313-lost-signer-blocks-a-rotation.md)
- [N314: a secondary zone takes several full transfers while BIND first signs it with NSEC](N314-full-transfers-during-nsec-signing.md)
- [N315: an outdated recovery plan ran once its last survivor had been drained](N315-outdated-plan-after-a-drain.md)
- [N316: the runbook's advice failed for a replacement that had not joined yet](N316-advice-for-an-unregistered-replacement.md)
- [N317: two receivers that cannot rebuild still hold up the other moves](N317-two-stuck-receivers.md)
- [N318: the repairs of three members stop a cell group](N318-repairs-stop-a-cell-group.md)
- [N319: a far cell fails a large value that it must read from the core](N319-far-cell-fails-a-large-value.md)
- [N340: a repeated update of a colocated zone was applied twice](N340-receipt-of-a-retired-colocated-zone.md)
- [N410: a far cell fails a value of over 16 KiB that it must read from the core](N410-large-value-in-a-far-cell.md)
- [N411: a front end failed its first lookups after a suspension](N411-first-lookups-after-a-suspension.md)
- [N420: one update deleted 24 delegations under a limit of 3](N420-deletions-in-one-stripe.md)
- [N421: `--diff --force` deleted the names that its dry run had listed as kept](N421-forced-diff-discards-updates.md)
- [N422: blocking a flood made the failed share 37% to 86%, although every ordinary query was answered](N422-blocked-flood-counts-as-failures.md)
- [N530: an honest fill from another cell missed the core's digest](N530-false-digest-mismatch.md)
- [N531: an idle leader never rebuilt a silent member that returned empty](N531-idle-leader-ignores-silent-member.md)
- [N532: entries without values used up the window of a cell's stream](N532-window-counts-empty-entries.md)
- [N561: the backlog of returned members stopped the values of those that serve](N561-backlog-starves-quorum.md)
- [N562: a leader with an empty buffer made serving members discard their shards](N562-empty-buffer-discards-shards.md)
- [N563: a member that lacked a minute of updates needed both a whole fill and a backlog](N563-fill-and-backlog.md)
- [N564: one shard without a quorum ends the pacing of all fills of its server](N564-shard-without-quorum-ends-pacing.md)
- [N565: each new term restarted a catch-up from its first page](N565-catch-up-restarts.md)
- [N566: servers of the core that send many fills are evacuated as failed](N566-fill-sources-are-evacuated.md)
- [N567: the fleet benchmark reports a permitted late update as a wrong answer](N567-benchmark-rejects-late-update.md)
- [N568: the catch-up after an outage of 60 s fails lookups at 45% load](N568-catch-up-fails-lookups.md)
- [N570: a PATCH through a cell overwrote a later update](N570-late-change-through-a-cell.md)
- [N571: an update got NOTAUTH and was applied](N571-rejection-of-an-applied-update.md)
- [N572: cells kept forwarding to a server without a quorum](N572-cell-uses-server-without-quorum.md)
- [N573: one wrong clock in the core failed three quarters of the updates through cells](N573-wrong-clock-attracts-updates.md)
- [N574: one paused server of the core blocked the API of a busy cell server for 25 s](N574-paused-server-blocks-cell-api.md)
- [N575: a diff through a cell was applied in part, and got status 503](N575-diff-through-a-cell-applied-in-part.md)
- [N576: a zone was created through a cell, and the response was 502](N576-created-zone-gets-502.md)
- [N577: an aborted export through a cell looked complete over HTTP/1.0](N577-aborted-export-through-a-cell.md)
- [N578: large TXT records stopped the change feed through a cell](N578-feed-stalls-through-a-cell.md)
- [N579: refused requests took a cell server to 400 MiB](N579-refused-bodies-use-memory.md)
- [N580: `--diff --since` undid a deletion that was acknowledged while it ran](N580-diff-undoes-a-deletion.md)
- [N581: `--diff --since` reverted an update that wrote the present records](N581-diff-reverts-an-update-without-an-effect.md)
- [N582: after the serial was lowered, the feed skipped changes and a diff deleted later updates](N582-repeated-serial.md)
- [N583: `--diff` deleted every DS record without a confirmation](N583-diff-deletes-every-ds-record.md)
- [N584: a file that lacked its last 1% deleted those names without a question](N584-file-without-its-last-percent.md)
- [N585: one full disk of five ended a zone's history](N585-one-full-disk-ends-a-history.md)
- [N586: low memory in one cell trimmed the core's history to 1 MiB](N586-cell-memory-trims-the-history.md)
- [N587: after a power loss, `zone changes --cursor-file` omitted changes](N587-cursor-outlasts-the-output.md)
- [N588: the feed reordered the changes of one name at a split](N588-feed-order-at-a-split.md)
- [N589: `--diff` conflicted with itself at a split point, and exited with 0](N589-diff-conflicts-with-itself.md)
- [N590: `--diff` changed the zone and exited with 1](N590-diff-exits-with-1-after-a-change.md)
- [N591: an ignored addition let a key delete any number of names](N591-ignored-addition-evades-limit.md)
- [N592: a limited key took over 5,000 delegations by registering their suffix](N592-delegation-hides-names.md)
- [N593: a witness set that had lost its majority blocked every revocation for good](N593-witness-set-never-ends.md)
- [N594: `cell drain` succeeded while the cells were still witnesses](N594-drained-cells-stay-witnesses.md)
- [N595: one server of the core with no path, or a slow one, to the cells stopped its shards' updates and all serials](N595-leader-without-cells.md)
- [N596: one broken path between a server of the core and a cell withdrew the whole cell](N596-one-path-withdraws-cell.md)
- [N597: a restarted core fails lookups while an update waits for a cell](N597-restarted-core-needs-cells.md)
- [N598: with the core down, three paused servers stop both of two cells](N598-paused-servers-stop-cells-without-core.md)
- [N599: with the core down, three restarts stop both of two cells](N599-restarts-stop-cells-without-core.md)
- [N600: a cell stops with the core if the only other one has `no_leases`](N600-cell-beside-no-leases.md)
- [N601: two slow cells of three stop all updates](N601-two-slow-cells-stop-updates.md)
- [N602: each change of the metadata leader restarted a cell's return delay](N602-leader-change-restarts-return-delay.md)
- [N603: three short cuts kept the only cell out for 32 s, and five for 8 minutes](N603-only-cell-kept-out.md)
- [N604: with the core down, every cell can fail the apex of a zone](N604-serial-keeps-apex-pending.md)
- [N605: one cell that is short of memory refuses new names for everybody](N605-cell-without-memory-refuses-names.md)
- [N606: in a nearly full cell, one restart takes the other servers over their memory limit](N606-fill-exhausts-memory-of-sources.md)
- [N607: after `shard recover`, a restarted cell server never filled an idle shard](N607-restarted-cell-never-fills-a-recovered-shard.md)
- [N608: a revoked group freezes the set of existing names (open)](N608-revoked-group-freezes-the-names.md)
- [N609: after a cut, a flooded cell server drops new names for minutes (open)](N609-gap-in-the-set-of-names.md)
- [N610: a drained cell passes its flood on to the core without a limit (open)](N610-drained-cell-floods-the-core.md)
- [N611: a killed `zone import --replace` sends every lookup of the zone to the core for 21 s](N611-crashed-replacement-stays-pending.md)
- [N612: beside transactions, a cell at 100 ms misses the p99 of 200 ms](N612-locked-name-takes-two-round-trips.md)
- [N613: after `shard recover`, a cell that was only cut off gave old values](N613-recovery-beside-a-cut-off-cell.md)
- [N614: cells served a secondary zone past its EXPIRE time](N614-secondary-zone-outlives-its-expiry.md)
- [N615: cells ignored the renewed mirrors, so the whole zone became bogus](N615-cells-ignore-renewed-mirrors.md)
- [N616: a cell that was removed while cut off kept giving stale answers, and stayed ready](N616-removed-cell-keeps-stale-answers.md)
- [N617: stale answers showed half of an update](N617-stale-answer-shows-half-an-update.md)
- [N618: stale answers carried expired signatures, and their full TTL](N618-stale-answer-with-expired-signature.md)
- [N619: a stale REFUSED was not marked](N619-stale-refused-is-not-marked.md)
- [N620: a cell with `max_stale_age` answered only SERVFAIL while `/readyz` succeeded](N620-ready-without-stale-answers.md)
- [N621: stale answers ended when the core's processes ran but could not serve](N621-stale-answers-need-a-silent-core.md)
- [N622: the documented rollback replaced the KSK without a question](N622-rollback-replaces-ksk.md)
- [N623: `backup --replace` overwrote the only archive of a deleted zone](N623-backup-overwrites-deleted-zone.md)
- [N624: a replaced server of a cell lacks its anycast address, and is ready](N624-replacement-lacks-anycast-address.md)
- [N625: a rule against DNSKEY queries stopped all validation without a confirmation](N625-dnskey-rule.md)
- [N626: after `cert revoke`, a server never got the rules and removals that it had missed](N626-rules-of-a-revoked-certificate.md)
- [N627: a new cluster enforced the rules of the lost one](N627-rules-of-a-lost-cluster.md)
- [N628: after 4,096 removed rules, none could be added for 30 days](N628-removals-fill-the-rule-store.md)
- [N629: a low `limits.lookups_per_second` makes `/readyz` fail](N629-lookup-limit-fails-readiness.md)
- [N630: `zone delete` failed on three full disks](N630-full-disks-block-zone-deletion.md)
- [N631: a server exited when another program filled its disk](N631-server-exits-on-a-filled-disk.md)
- [N632: `backup` saves no zone while a cell blocks the commits](N632-backup-beside-a-blocking-cell.md)
- [N633: the documented restore failed on a new cluster that has cells](N633-new-cluster-with-cells-is-not-new.md)
- [N634: `shard recover` refused after the servers that it had listed were stopped](N634-recovery-refuses-after-the-listed-stop.md)
- [N635: the documented certificate rotation fails lookups in a distant cell](N635-rotation-fails-distant-lookups.md)
- [N636: `node replace` makes a distant front end reject lookups](N636-replacement-sheds-distant-lookups.md)
- [N637: a cell's replacement server that dies during its fill cannot be removed](N637-dead-replacement-blocks-removal.md)
- [N638: replacing a cell's server fires a critical alert for a day](N638-replacement-fires-critical-alert.md)
- [N639: `status` and the alerts mislead](N639-misleading-status.md)
- [N640: the ICANN ratio exceeded 1, and omitted unanswered queries](N640-icann-ratio.md)
- [N641: a restore into a test cluster notifies the production secondaries](N641-test-cluster-notifies-secondaries.md)
- [N642: queries for large names take a cell to twice its documented memory (open)](N642-large-names-exceed-the-sizing.md)
- [N643: a signature that moves to another page is renewed one scan late](N643-moved-signature-renewed-late.md)
- [N644: Escape does not close a confirmation of the dashboard](N644-dashboard-ignores-escape.md)
- [N645: a small flood ends the lookups of a group that is read in the core (open)](N645-flood-at-a-revoked-group.md)
- [N646: a rule that blocks a flood turns off the filters for it (open)](N646-rule-turns-off-the-filters.md)
- [N647: the kernel filter passes a flood of random labels below an existing name (open)](N647-random-labels-pass-the-kernel-filter.md)
- [N648: a cell forwards forged updates to the core without a rate limit (open)](N648-forged-updates-reach-the-core.md)
- [N649: the socket filter never applies to a flood of unknown names (open)](N649-socket-filter-passes-unknown-names.md)
- [N650: with the kernel filter, `top` named quiet networks as the busiest](N650-top-names-quiet-networks.md)
- [N651: a flood at one group costs the other resolvers that group's answers (open)](N651-flood-at-one-group.md)
- [N660: a server that restarted without the metadata group failed every update of a signed zone](N660-signing-time-after-a-restart.md)
- [N661: a crash left locks that no sweep released, and cells failed those names without the core](N661-locks-without-a-record.md)
- [N662: after a crash during an update of the apex, an outage of one group failed the whole zone](N662-abandoned-lock-in-mirrors.md)
- [N663: a recovery after a power loss undid an acknowledged revocation](N663-catalog-file-not-synced.md)
- [N664: if the core failed just after a revocation, every cell failed every lookup and stayed ready](N664-publication-before-its-catalog.md)
- [N670: the Go client returned stale answers beside current servers](N670-client-returns-stale-answers.md)
- [N671: the Go client keeps sending updates to a cell server that cannot reach the core](N671-client-keeps-server-without-core.md)
- [N672: through a cell, a failed read of a zone looked like an empty zone](N672-failed-zone-read-looks-empty.md)
- [N673: a full transfer from Knot DNS never completes through distant transfer servers](N673-relay-too-slow-for-knot.md)
- [N674: one update with 55 types at a name stopped a BIND secondary](N674-many-types-stop-bind.md)
- [N675: a broken path at one transfer server expires a secondary zone](N675-relay-keeps-failing-server.md)
- [N676: a late deletion removed a newer zone](N676-late-deletion-of-a-zone.md)
- [N680: after an interrupted or partial `shard recover`, a reimported zone applied the copies of earlier updates](N680-recovery-skips-the-refusal-of-copies.md)
- [N681: `restore` lowered the serial of a zone that was deleted before or after the loss of three disks](N681-restore-lowers-the-serial-of-a-deleted-zone.md)
- [N682: `restore` failed zones or ended their colocation in a cluster with over 16 colocated zones](N682-restore-exceeds-the-colocation-limit.md)
- [N685: a repeated `restore --replace` reverted the intact shards](N685-repeated-restore-reverts-intact-shards.md)
- [N686: key commands fail for 2 minutes after a killed rebuild (open)](N686-killed-rebuild-blocks-key-commands.md)
- [N690: a refused `node remove --stopped` left its servers recorded as stopped witnesses](N690-refused-removal-keeps-statement.md)
- [N700: the loss of one group of the core ended the stale answers of the only cell](N700-partial-core-outage-ends-stale-answers.md)
- [N701: an interrupted return emptied the tables of the only cell](N701-interrupted-return-empties-only-cell.md)
- [N702: a DNAME record evaded the limit on deletions](N702-dname-evades-limit.md)
- [N703: a stale denial could have signatures of a key that the snapshot lacks](N703-stale-denial-with-newer-signatures.md)
- [N704: a cell answered a query for the SOA record with an expired signature](N704-soa-query-with-expired-signature.md)
- [N705: a snapshot could span a revocation that no grant had announced](N705-grant-hides-a-revocation.md)
- [N706: a gateway or core server that starts during an outage serves a secondary zone past its EXPIRE time](N706-expire-counts-from-the-start.md)
- [N710: `zone undo` restored records of a name that a later update had deleted](N710-undo-reverts-a-deletion-of-a-name.md)
- [N711: a copy of the mistaken update, or a refused update, disabled `zone undo`](N711-aborted-update-disables-an-undo.md)
- [N712: `--diff --since` gave a domain that was registered again its former owner's glue](N712-diff-changes-a-written-registration.md)
- [N713: the zone's own serials made a distant diff refuse the apex](N713-serials-block-a-change-of-the-apex.md)
- [N714: a distant undo or diff failed with "the changelog advanced while it was read"](N714-distant-reader-is-overtaken.md)
- [N715: a trim removed the latest serial, and the diff and the feed then refused the present one](N715-trim-removes-the-latest-serial.md)
- [N720: a longer round trip to the core stopped the API of a cell](N720-longer-round-trip-stops-cell-api.md)
- [N721: a permitted body could not cross a slow link from a cell](N721-large-body-on-a-slow-link.md)
- [N730: `zone delete` fails with three full disks and one dead server](N730-zone-deletion-needs-a-catch-up.md)
- [N731: `zone delete` fails with five running servers if the disks fill one after another](N731-needed-member-uses-its-last-space.md)
- [N732: a busy zone gets no serial while one of two groups refuses all updates](N732-no-serial-after-the-space-timeout.md)
- [N733: after `shard recover`, a new zone can refuse every DNS update for 5 minutes](N733-new-zone-refuses-updates.md)
- [N734: with mixed builds, `shard recover` announced a refusal of copies that did not hold](N734-recovery-with-mixed-builds.md)
- [N735: after an abandoned repair, `restore --replace` reverted nothing and exited with 0](N735-abandoned-repair-blocks-a-restore.md)
- [N740: an undo restored nothing of a deleted name with over 45 types](N740-undo-refuses-many-types.md)
- [N741: an undo restored the names that a DNAME record hid, and refused that record](N741-undo-exposes-hidden-names.md)
- [N750: with the metadata group down, an update makes aliases and delegations fail](N750-update-breaks-stale-aliases.md)
- [N751: the partial fill of each shard waited for a dead server](N751-each-shard-waits-for-a-dead-server.md)
- [N752: after an interrupted partial fill the changed names fail, and the cell stays ready](N752-interrupted-partial-fill-stays-ready.md)
- [N760: deleting a name that is no delegation disables the undo of every name below it](N760-deletion-at-a-parent-disables-undo.md)
- [N761: a distant diff or undo cannot change the apex of a busy signed zone](N761-serials-block-a-signed-apex.md)
- [N762: a distant export of a busy signed zone fails with "no serial yet"](N762-distant-export-of-a-busy-zone.md)
- [V3: two updates could stall each other through their lock order](V3-lock-order-of-admission.md)
- [V4: contended signed updates stalled transfers on slow disks](V4-contended-signed-updates-on-slow-disks.md)
- [V5: three timeouts counted only their sleeps](V5-timeouts-count-only-sleeps.md)
- [W1: a lock lost a value that starts with the tag of a hint](W1-value-with-hint-tag.md)
- [W2: busy names starved the renewal, and signatures expired on slow disks](W2-starved-renewal.md)
- [W3: `zone sign` and `zone rebuild` held updates beyond their deadline on slow disks](W3-rebuild-holds-updates.md)
- [W4: `status` lost the count of overdue signatures](W4-overdue-count.md)
- [W5: 600 servers failed most lookups of a signed registry zone](W5-signed-zone-on-600-servers.md)
- [memory-high: the memory guard ignored the cgroup's `memory.high`](memory-high-ignored.md)
- [A read in a cell ignored the members that an attack had left](cell-read-ignores-returned-members.md)
