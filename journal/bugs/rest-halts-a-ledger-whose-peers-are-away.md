# A rest halted a ledger for as long as its peers were away

An independent tester, a model, had a handler hang while the only other member was down. The nodes started afresh to [rest](../resting.md) its service, and then waited for that member, as after any restart.

That wait guards against data that was put back. A process that replaces itself has had no break in which that could happen. If it had been serving, it now tells the next one so in its environment, and that one waits for no member.
It still asks them, and a proof of a later block still stops it. A node that a handler's stack overflow has ended is started by somebody else, and so still waits for one member.

`TestARestBeginsWhileTheOtherMembersAreAway` shows it.
