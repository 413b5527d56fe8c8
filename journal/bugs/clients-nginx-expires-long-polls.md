# A long poll that nginx sent again expired, or waited twice

Found by a model-run outside test of proxies. With one of two gateways killed, 7 of 20 polls without `Deadline-Ms` got 504 from the healthy one. Of those with a long deadline, 10 of 20 waited 10 s for `wait_ms=6000`.

**Cause.** `Spent-Seconds` included the wait at the dead gateway. It was taken off the default deadline of 2 s, which leaves the wait out, and not off `wait_ms`.

**Fix.** `LongPolls` counts spent time against the wait first. In the same run, all 40 polls then got 200 after 6 s.

**Test.** `AttemptTest.whatALongPollSpentWaitingIsNotTakenOffItsDefaultDeadline`. Only that run shows the shorter wait.
