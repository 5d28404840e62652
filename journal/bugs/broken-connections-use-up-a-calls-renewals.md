# Broken connections use up a call's renewals

An independent tester, a model, cut workers' connections three times, and a few slow calls of workers with two copies stalled. With one copy, a call of 7 s under a limit of 10 s outlasts three cuts, and stalls after a fourth.

Each cut or move uses one of three [renewals](../renewals.md). That bound is there for a call which crashes every copy.

It is open, and no fix has been tried. A stream with `replaces` shows that its worker has not crashed, so its `Leave` might use no renewal.

`TestASoundCallOutlastsSeveralBrokenConnectionsW6` shows it.
