# `ListOpenPairs` left out a deal whose callback waited

An independent tester, a model, found it in most of its storms. A deal or a deferred call had its verdict, its handler had yet to succeed, and its pair was not listed. The PostgreSQL connector finds open calls that way after a restore.

The list went by the count of pending calls, which falls at the verdict. It now also reads the queue of endings that wait for their handler, and counts the lowest of those in `first_pending`. No block changes, so this holds under rules 7.
It costs one more read for each pair, and one for each such ending.

`TestL4APairIsOpenUntilItsLongCallsHaveTheirOutcomes` fails without the fix.
