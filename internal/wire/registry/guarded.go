package registry

// GuardedRules are the rules of release 0.8.0. Each of that release's changes to a block's result begins with them.
const GuardedRules = 8
