package limit

// BlockTransactions is how many places a block has, on the engine that gives it the fewest.
const BlockTransactions = 8192
