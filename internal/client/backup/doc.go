// Package backup copies a repository to a folder or a bucket while it is in use, and back into any cluster. It runs
// beside the user, and drives the steps of package transfer.
//
// A backup goes through the refs in order of name. For each it saves first the shared lines that the ref borrows, and
// then the ref's own line. If any of that has been reclaimed meanwhile, the ref has moved, and is read again. So each
// ref is closed (I1), and at least as new as the backup's start. A ref that is broken is left out: see partial.go.
//
// # The stored form
//
//	backups/ID.json     a manifest. Writing it is the commit point of a backup
//	partial/ID.json     a checkpoint: the manifest of an unfinished backup, from which the next takes what it can. Its first is empty
//	condemned/NAME      the files that a prune is about to delete
//	data/NAME           immutable files, which backups share
//
// A manifest lists parts, and the table of every data file that the backup needs, with its SHA-256. A part is a list
// of pages, and a page is a list of entries, as CBOR under zstd. Entries name spans of bundles, which are plain
// bytes. Each span has a CRC-32C, so it can be read alone.
//
//	manifest --> part "refs"  --> pages --> a ref, its line and slices --> spans of bundles
//	         --> part "lines" --> pages --> a shared line and slices  --> spans of bundles
//
// A later release can add a part, or a field. An earlier one can still list, verify and prune such a backup, but will
// not restore a part that it does not know. Any change that it would misread needs a new format.
package backup
