# Eight slow callees had their caller's calls to a sound service refused

An independent tester, a model, ran the case of [sixty slow services](many-slow-services-hold-up-ledger.md) again. Blocks now kept
their pace, but the same caller's call to a sound service of that ledger was refused for 10 s. With seven slow services it was not.

The gateway took [eight late callees](slow-worker-gets-healthy-pair-refused.md) for an overloaded peer, and held all others to its limit.
Only a prompt outcome could show that it was wrong, and the limit let no such call in.

A callee that is suspected only for the others' sake now gets a trial: one call passes the limit. If that is answered promptly, the
callee is free until it answers late. There are 64 trials in three stays at most, so an overload spread over many callees is still refused.
`TestManySlowCalleesSetNoLimitOnASoundOneP5` fails without the change, and `TestTrialsLetInNoOverloadR8` holds the other side.

Remembering every callee that was last prompt was the first idea. It costs work for each outcome, and does nothing for a callee's first call.

Calls that follow a trial are refused until its outcome. A flood to over 64 callees that have not yet answered can use up the trials.
