# K17: revoking a certificate or a token does not end its rules

**Found by** the review of the documented limits.

**Cause.** A rule is a change that its author has made, like an updated record, and a revocation undoes no change.

**What is fixed.** Since [N626](N626-rules-of-a-revoked-certificate.md), the rules of a revoked certificate are listed with their conditions and author, their removal reaches every server,
and none lasts over 30 days.

**Open.** The revocation itself does not end them.

| Option | Why not |
| --- | --- |
| Drop the entries whose proof is invalid | `cert revoke` is the second step of every rotation, and `node remove` revokes too. Each would lift the blocks of a running attack, and bring back removed rules. The case of N626 requires the opposite. |
| Sign again only the entries of a rotated certificate | A stolen certificate is rotated too, and its thief's entries have the same signature as its owner's. |
| End the rules of a revoked token | Replacing a token has the same effect as the first option. |

Only the operator knows whether a revocation follows a compromise, so a fix needs a new option of the revoking commands. Until then the steps are `rule list` and `rule remove`.
