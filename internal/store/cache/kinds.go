package cache

// Kind separates the families of entries. Its values travel between nodes, so none is reused.
type Kind byte

// The kinds of entry.
const (
	// KindRoot maps the id of a commit or a tag to lines that may hold it.
	KindRoot Kind = 'c'
	// KindChecksum maps a run of packs to the checksum of the Git pack that they make.
	KindChecksum Kind = 'k'
	// KindFetched maps a caller to the lines that it has fetched with a filter.
	KindFetched Kind = 'f'
	// KindContent maps a tree or a blob that a partial clone was not sent to commits that have it.
	KindContent Kind = 'e'
	// KindShared maps a repository to the shared lines that were last written.
	KindShared Kind = 's'
)

// A set drops its oldest members to stay within these (I7).
const (
	usualMembers = 16
	// MaxMembers is for the kinds that list lines.
	MaxMembers  = 1024
	maxSetBytes = 256 << 10
)

func (k Kind) maxMembers() int {
	if k == KindFetched || k == KindShared {
		return MaxMembers
	}
	return usualMembers
}
