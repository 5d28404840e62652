# One hung validator stopped a ledger for over a minute

An independent tester, a model, paused a validator while another, and two spares, copied the state. No block was made for 50 to 90 s, although three validators of four ran. With that node killed it took 3 s.

The copy first wants three witnesses, and [makes do with two validators](absent-spares-keep-ledger-halted.md) only when that has failed. On the way it waited 10 s for the hung node's handshake at every step, and with every source.

A peer that has been waited for in vain is now asked nothing more in that attempt. A long copy asks it again when a step is repeated or the pins are renewed. I first remembered this only across the sources of one read, which still took 59 s, and then not of a source itself, which took 34 s.

The state and the history still wait, so the tester's cases now take 28 to 30 s on a busy machine. It costs a further attempt if such a peer comes back just then and is needed.

`TestAPeerThatHangsIsWaitedForOnceInEachAttempt` shows it, and I saw it fail without the fix.
