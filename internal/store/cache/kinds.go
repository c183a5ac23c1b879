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
	// KindServed maps a caller, or a user name, to the commits that it was sent.
	KindServed Kind = 'u'
	// KindServedAt does so for a user name at one address.
	KindServedAt Kind = 'a'
	// KindCreated maps a caller to the refs that it has lately created or deleted.
	KindCreated Kind = 'v'
	// KindRefused maps a caller to the refs that it has lately pushed to unseen.
	KindRefused Kind = 'w'
	// KindListed maps a repository to the length of its listing.
	KindListed Kind = 'z'
	// KindPaged maps a caller and a page of refs that it has yet to ask for to where the page before ended.
	KindPaged Kind = 'p'
)

// A set drops its oldest members to stay within these (I7).
const (
	// UsualMembers is for a kind with no bound of its own.
	UsualMembers = 16
	// MaxMembers is for the kinds that list lines.
	MaxMembers  = 1024
	maxSetBytes = 256 << 10
)

// bounds returns the most members of a set, and of each group in it. A member's group is what precedes its first space.
func (k Kind) bounds() (members, perGroup int) {
	switch k {
	case KindFetched, KindShared:
		return MaxMembers, MaxMembers
	case KindServed:
		return 64, 8
	case KindServedAt:
		return 128, 24
	case KindCreated:
		return 64, 1
	case KindRefused:
		return 2000, 1
	}
	return UsualMembers, UsualMembers
}
