// Package balance decides which slots should migrate, so that the active shards own equal shares and the others own
// none. It only starts migrations and waits for them. The replicas carry them out.
package balance
