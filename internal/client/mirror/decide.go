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
	// stillHere and stillThere say that a side is at the agreed tip, so that only the other has moved.
	stillHere, stillThere bool
	// hereDescends says that the tip here descends from the one there, and thereDescends the reverse.
	hereDescends, thereDescends bool
	// rewound says that one side has gone back from the agreed tip, and that the other has built on it.
	rewound bool
	// replacedHere says that there is no agreement, and that by the ref's log someone here has replaced the tip that is there.
	replacedHere bool
	// symbolic says that the ref is another's alias there. It mayBeSymbolic if the server does not tell, and it has another's tip.
	symbolic, mayBeSymbolic bool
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
	diverged    verdict = "it was pushed to here and has moved there too; merge the two, and push the result to the other server"
	overtaken   verdict = "it has just been deleted here, or moved by another mirror"
	namesake    verdict = "it was made here, and the other server has another of this name; rename one"
	forcedThere verdict = "it was made here, and the other server has forced it; push the tip that you want to both"
	contested   verdict = "one side has dropped commits that the other still has; push the tip that you want to both"
	alias       verdict = "it is a symbolic ref on the other server, where a push would change its target; change it there"
	maybeAlias  verdict = "it has another ref's tip on the other server, which does not say whether it is a symbolic ref; change it there"
)

// decide is the mirror's rule. A ref belongs to the side that last moved it, and work is never taken from either side unseen.
func decide(f facts) verdict {
	v := byWhoMoved(f)
	switch {
	case v != pushOut:
		return v
	case f.symbolic:
		return alias
	case f.mayBeSymbolic && !f.hereDescends:
		return maybeAlias
	}
	return pushOut
}

func byWhoMoved(f facts) verdict {
	switch {
	case f.mirrored && f.moving:
		return overtaken
	case f.mirrored:
		return bringIn
	case f.stillThere && f.chosen:
		return pushOut
	case !f.existsHere:
		return bringIn
	case f.stillThere:
		return movedHere
	case f.stillHere:
		return afterAMoveThere(f)
	}
	return byAncestry(f)
}

// afterAMoveThere is for a ref whose work the other server has had. Even so, that server may only add to one that was made here.
func afterAMoveThere(f facts) verdict {
	switch {
	case f.followed:
		return bringIn
	case !f.existsThere:
		return ignore
	case !f.chosen:
		return namesake
	case f.thereDescends:
		return bringIn
	}
	return forcedThere
}

// byAncestry is for a ref that is here, and that both sides may have moved. It forces and deletes nothing.
func byAncestry(f facts) verdict {
	isAheadHere := f.hereDescends || !f.existsThere
	switch {
	case f.rewound:
		return contested
	case f.chosen && isAheadHere:
		return pushOut
	case !f.existsThere && f.followed:
		return deletedThere
	case !f.existsThere:
		return ignore
	case f.chosen && f.replacedHere:
		return contested
	case f.hereDescends || f.replacedHere:
		return movedHere
	case !f.followed && !f.chosen:
		return namesake
	case f.thereDescends:
		return bringIn
	}
	return diverged
}
