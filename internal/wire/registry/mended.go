package registry

// MendedRules is the first version of the rules without the faults of rules 5, whose results can never change. It has
// no new kind of event, operation or message, so a peer need not know which of the two a ledger is under.
const MendedRules = 6
