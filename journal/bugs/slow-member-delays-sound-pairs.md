# A slow member delayed every sparse call between two others

An independent tester, a model, put a third member 250 ms away each way, and made a call between the other two every 4 s. Each took 2.1 s in place of 0.15 s, and all with a timeout of 1 s expired.

A node [asks for a dismissal](../dismissals.md) before it takes work after a quiet time, and waits up to 1 s. It stopped waiting for a node that had been silent, but any answer ended that, however late. So it waited in vain each time, at both ends.

Only an answer in time now counts. `TestAMemberWhoseAnswersComeTooLateIsNotWaitedForAgain` fails without that.

A member that answers just within the second is still waited for, since it alone may have the dismissal. Going on at the first answer was the first design, and lost calls. That part is open, and `TestADistantMemberDelaysNoOthersCalls` shows it.
A connection that is kept would cut the wait to a third.
