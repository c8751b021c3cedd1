# N68: `Client.Update` blocked far beyond its timeout

**Found by** the independent check of clients.

**Symptom.** With its one front end cut off, calls with a timeout of 10 s took up to 38 s.

**Cause.** Each call moved the shared connection's write deadline 1 s ahead, which also extended the write that was blocked.

**Fix.** One call writes at a time, and sets the deadline only then. The others wait under their context, and a call that never wrote reports "not applied".
A connection that fails, or that stays silent until an update times out, is reset. Its kernel buffer could otherwise deliver that update minutes later.

**Cost.** The reset gives the other updates on a silent connection their unknown outcome earlier. A call that is writing can pass its timeout by up to 1 s.

**Tests.** `TestUpdatesEndInTimeWhileTheServerDoesNotRead` and `TestTimeoutOfAnUpdateClosesASilentConnection`, in virtual time.
