package registry

// MendedRules is the first version of the rules without the faults of rules 5, whose results can never change. It has
// no new kind of event, operation or message, so a peer need not know which of the two a ledger is under.
const MendedRules = 6

// GuardedRules are the rules of release 0.8.0. Each of that release's changes to a block's result begins with them.
const GuardedRules = 8
