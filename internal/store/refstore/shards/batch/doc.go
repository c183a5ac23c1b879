// Package batch coalesces concurrent requests into pipelined batches, as group commit does for writes. Clients use
// it to share reads, and replicas to put many swaps in one log entry.
package batch
