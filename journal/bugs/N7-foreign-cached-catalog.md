# N7: a redeployed gateway used the catalog of another cluster

**Found by** the independent checks of the storage core and of other systems' bug reports.

**How it showed.** After "Everything is lost", the new directory of a gateway was copied over the old one. The gateway then denied every
name, accepted the old key, and acknowledged updates that no server returned.

**Cause.** `init` writes no `state/metadata`, so the old cluster's cached catalog stayed. It was preferred to the genesis file without a comparison,
and its higher version kept it from being replaced. Its hash secret mapped every name to a wrong key.

**Fix.** A cached catalog is used only if it has the hash secret of the genesis file. The cached list of gateways is deleted with a foreign one.
A `state_dir` that is kept elsewhere is not overwritten at all, so the credentials of a new cluster also carry a digest of that secret, the cluster ID.
A process refuses a genesis file with another ID. Older credentials have none, but a redeployment always makes new ones.

The other files in `state_dir` need no ID. Private keys and TSIG secrets are named by their content, and the marker is compared with `data_dir`.

**Cost.** The genesis file is decoded once more at each start.

**Tests.** `TestCachedCatalogOfAnotherClusterIsIgnored` and `TestCredentialsMustMatch`.
