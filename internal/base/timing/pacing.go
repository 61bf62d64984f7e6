package timing

import "time"

// PacedWriteWaitTimeout bounds the wait of a large commit for its caller's quota.
const PacedWriteWaitTimeout = 2 * time.Second

// A commit that waits for its quota and then for the window of large writes is refused before it times out.
const _ = nonNegative(GatewayCallTimeout - (PacedWriteWaitTimeout + LargeWriteWaitTimeout))
