// Package batch lets concurrent requests share one piece of work, as group commit does. The work always begins after the
// last of them arrived, so a shared read is as linearizable as a read of one's own. (A singleflight's need not be.)
//
// A Batcher gathers different items into pipelined batches. A Shared is for callers who all ask the same thing.
package batch
