# Cells on many machines

**Questions.** One machine cannot answer them, because it carries under 1% of the target's load.

1. Does a core of 60 take 20,000 updates a second behind the gate, and which of cells of 5, 15 and 30 has the best p99? Cells are alike,
   so the smallest cluster that answers this is the whole core and 30 servers in cells, at the target's rate for each server.
2. Does that hold with 18 cells, when each leader sends to 90 members and each update waits for the slowest of 18 cell groups? Only the full size shows that.
