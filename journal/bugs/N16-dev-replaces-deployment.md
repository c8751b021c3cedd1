# N16: `dev --dir` replaced the secrets of a deployment

**Found by** the independent check of the operator's tools.

**Symptom.** `dev --dir` with the output directory of `init` replaced `authority.json`, `signing-secret`, `cluster.json` and every server's directory without asking.

**Cause.** `dev` took over any `cluster.json`, and creates a new cluster when every data directory is empty. That is the normal state of the operator's copy.

**Fix.** `dev` refuses a directory that has `cluster.json` and no `dev.json`. Every release writes `dev.json` before `cluster.json`, so their directories still open.

**Cost.** None.

**Test.** `TestDevRefusesTheDirectoryOfADeployment`.
