# A burst of reads passes a gateway's bound on unread answers

An independent tester, a model, sent 4,000 look-ups of a 250 KiB result at once on one connection, and read none. The gateway took 1.6 GiB, against 416 MiB when 3,000 came 4 ms apart.

The bound was checked as a request arrived, and an answer counted only once it was written. So a whole burst was let in before any of it counted. Open streams were not counted at all.

An answer of over 32 KiB must now find room again as it is written. Otherwise it is dropped for a bare 503, or its stream is reset. Streams have a bound of their own, so that an app which leaves one unread can still have a request answered.
To charge each answer before it is built would need its size, and the largest, 4 MiB, would allow only 64 requests at once.

On a real gateway, 4,000 look-ups took 1,134 MiB before and 671 after, and 4,000 live streams 1,799 and 888. Those figures include garbage, and about 210 MiB for so many open requests.

**Cost:** a dropped answer's work is done again. A bare 503 may now follow a call that was saved, so its fate is unknown, as after a broken connection.

`TestABurstOfRequestsLeavesNoMoreUnreadThanTheBound` and `TestUnreadStreamsEndOnlyAStreamThatWouldAddMuchToThem` fail without the fix.
