# An overruling made a node deaf to all that its member showed

A model found it by reading, and a unit test showed it. After `ferry proceed` had set an unused order aside, a running node ignored a later settlement with the member that had shown the order.

**Cause.** There were two mechanisms. One voided that very dismissal, and the older one everything from that member until the process ended.

**Fix.** The older one is gone. A void dismissal also hides no other in the same answer.

**Test.** `TestAnOverrulingIsNoWordOnTheMembersNextDismissal`.
