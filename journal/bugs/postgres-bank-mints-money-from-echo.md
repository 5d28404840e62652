# The example's bank made money from nothing

An independent tester, a model, collected from a ledger's `echo`, and paid in from one. The tutorial's banks went from 1,000 cents to 13,000, since
they took any service for a bank.

The example now has a table of its peers, which `pay` and `reserve` check.
`TestTheExampleDealsOnlyWithBanks` shows it.
