# N640: the ICANN ratio exceeded 1, and omitted unanswered queries

A tester who followed the manual as an operator found it. The ratio showed 100.1% while 28% of the queries were dropped, and 1,442 for a cluster that had answered REFUSED.

**Cause.** Its denominator was the responses, and so lacked the dropped queries. The series of a rare RCODE also appeared only with its first responses, whose increase `rate` cannot see.

**Fix.** The denominator is the received queries, and every RCODE has a series from the start.

**Cost.** A server exports 28 in place of 12 such series for each labelled zone. The queries of a flood now lower the ratio, which is therefore a lower bound of what ICANN's probes measure.

**Tests.** `TestEveryRcodeHasASeriesBeforeItsFirstResponse`, and `report_test.yml`, whose expected ratio had the same omission.
