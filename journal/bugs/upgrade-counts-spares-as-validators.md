# `admin upgrade --without` counted spares as validators

A tester, a model, named two spares that were down, beside four validators that ran. The command said that the ledger would halt.

It counted every node that was named. It now also goes ahead if the other nodes prove that they hold a quorum's keys.

`TestAnUpgradeMayLeaveOutAnyNumberOfSpares` shows it.
