package mirror

// facts are what is known of a ref that differs between the two sides. "Here" is Coppice, and "there" is the other server.
type facts struct {
	existsHere, existsThere bool
	// mirrored says that this mirror was the last to move the ref here, or that it has just gone. So it has no work of ours.
	mirrored bool
	// moving says that the ref has moved here since it was listed, so that its record speaks of another tip.
	moving bool
	// followed says that the ref came from there, whoever has moved it since. Any other was made here.
	followed bool
	// chosen says that the ref is to be pushed out.
	chosen bool
	// hereIsLater says that the tip here descends from the one there, or that someone here has replaced or deleted that very tip.
	hereIsLater bool
	// thereDescends says that the tip there descends from the one here.
	thereDescends bool
}

// A verdict is what becomes of a ref. Those of a ref that is held say why, to the user.
type verdict string

const (
	ignore  verdict = ""
	bringIn verdict = "in"
	pushOut verdict = "out"

	// These hold a ref that lacks nothing of the other server's.
	movedHere    verdict = "it was pushed to here, and the other server does not have that"
	deletedThere verdict = "the other server has deleted it, but it was pushed to here"
	// These hold a ref that is behind.
	diverged  verdict = "it was pushed to here and has moved there too; merge the two, and push the result to the other server"
	overtaken verdict = "it has just been deleted here, or moved by another mirror"
	namesake  verdict = "it was made here, and the other server has another of this name; rename one"
)

// decide is the mirror's rule. A ref belongs to the side that last moved it, and work is never taken from either side unseen.
func decide(f facts) verdict {
	isAheadHere := f.hereIsLater || !f.existsThere
	switch {
	case f.mirrored && f.moving:
		return overtaken
	case f.mirrored:
		return bringIn
	case f.chosen && isAheadHere:
		return pushOut
	case !f.existsHere:
		return bringIn
	case !f.existsThere && f.followed:
		return deletedThere
	case !f.existsThere:
		return ignore
	case f.hereIsLater:
		return movedHere
	case !f.followed && !f.chosen:
		return namesake
	case f.thereDescends:
		return bringIn
	}
	return diverged
}
