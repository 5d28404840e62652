# One slow worker had its caller's calls to a sound service refused

An independent tester, a model, overloaded one worker, and then called another service of that ledger from the same caller. All 35 of
those calls were refused. Only a prompt outcome could show the gateway that the peer was well, and the limit let no such call in.

A peer's limit now holds only for callees that have answered late within the last three stays. With eight or more of them it holds for
all, so an overload spread over many callees is still refused. A flow for each callee was not built, since each would have a least
limit of its own. The script now has none of 35 refused, and `TestASlowCalleeSetsNoLimitOnAnotherP5` fails without the change.

A flood to a new callee of an overloaded peer gets in until its first late outcome. Lanes of one callee still share the limit.
