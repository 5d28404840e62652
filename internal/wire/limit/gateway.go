package limit

import "time"

// GatewayLag is how long a block may be overdue, beyond its ledger's interval, before a gateway doubts its tokens.
const GatewayLag = 3 * time.Second
