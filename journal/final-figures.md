# The final figures beside 2f04df9

**The problem.** Most published figures came from older builds, and some from builds that the history does not hold. The page of that time, with the measurements that were not repeated, is
`docs/performance.md` at commit 7c2b969d. The runs below alternated with 2f04df9 on guests with 32 AMD EPYC cores. [Performance](../docs/performance.md) has their commands.
