package mirror

// facts are what is known of a ref that differs between the two sides. "Here" is Coppice, and "there" is the other server.
type facts struct {
	existsHere, existsThere bool
	// mirrored says that this mirror was the last to move the ref here, or that it has just gone. Of a ref that is absent here, it
	// says that no person deleted it.
	mirrored bool
	// unconfirmed says that it is mirrored only by a guess, and that the other server was never seen to have its tip.
	// An import's folder may have had work of its own, and a name from 0.5 may be that of another place.
	unconfirmed bool
	// moving says that the ref has moved here since it was listed, so that its record speaks of another tip.
	moving bool
	// unfetched says that the other server no longer gives the tip that it listed.
	unfetched bool
	// followed says that the ref takes the other server's fast-forwards, chosen or not: it came from there, or is trunk.
	followed bool
	// madeHere says that neither a mirror nor an import created the ref.
	madeHere bool
	isTrunk  bool
	// chosen says that the ref is to be pushed out.
	chosen bool
	// stillHere and stillThere say that a side is at the agreed tip, so that only the other has moved.
	stillHere, stillThere bool
	// emptyThere says that the other server lists no branch. It is then new, and has deleted nothing.
	emptyThere bool
	// inDoubt says that the sides may have had another tip since the agreed one.
	inDoubt bool
	// hereDescends says that the tip here descends from the one there, and thereDescends the reverse.
	hereDescends, thereDescends bool
	// rewound says that the earlier of the two tips has gone back from the agreed one, so that the later may have what it dropped.
	rewound bool
	// revives says that the tip there has commits that someone here has wound the branch back from.
	revives bool
	// untraceable says that this is not known: what they dropped is gone, or the log lacks some moves since the last agreement.
	untraceable bool
	// replacedHere says that someone here has replaced or deleted the very tip that is there.
	replacedHere bool
	// symbolic says that the ref is another's alias there. It mayBeSymbolic if the server does not tell, and it has another's tip.
	symbolic, mayBeSymbolic bool
}

// isTheirs reports whether a ref follows the other server in everything.
func (f facts) isTheirs() bool { return f.mirrored && !f.madeHere && !f.unconfirmed }

// A verdict is what becomes of a ref. Those of a ref that is held say why, to the user.
type verdict string

const (
	ignore  verdict = ""
	bringIn verdict = "in"
	pushOut verdict = "out"

	// These hold a ref that lacks nothing of the other server's.
	movedHere     verdict = "it was pushed to here, and the other server does not have that"
	deletedThere  verdict = "the other server has deleted it, but it was pushed to here"
	importedAhead verdict = "it was imported or mirrored with work that the other server lacks, or has dropped"
	// These hold a ref that is behind.
	importedAside verdict = "it was imported or mirrored with work that the other server lacks, or has dropped; push the tip that you want to both"
	untraced      verdict = "nothing is left to show whether one side has dropped the other's commits; push the tip that you want to both"
	diverged      verdict = "it was pushed to here and has moved there too; merge the two, and push the result to the other server"
	overtaken     verdict = "it has just been deleted here, or moved by another mirror"
	movingThere   verdict = "it has just been forced or deleted on the other server"
	namesake      verdict = "it was made here, and the other server has another of this name; rename one"
	forcedThere   verdict = "the other server has dropped work that was pushed here; push the tip that you want to both"
	unproven      verdict = "the other server has work that this one once had, and may have lost; push it here again, or drop it there too"
	contested     verdict = "one side has dropped commits that the other still has; push the tip that you want to both"
	alias         verdict = "it is a symbolic ref on the other server, where a push would change its target; change it there"
	maybeAlias    verdict = "it has another ref's tip on the other server, which does not say whether it is a symbolic ref; change it there"
)

// decide is the mirror's rule. A ref belongs to the side that last moved it, but a server that has lost data looks like one that has
// moved. So a ref is forced or deleted here only if the mirror made it and moved it last, and there only if someone here did the same.
func decide(f facts) verdict {
	v := byWhoMoved(f)
	switch {
	case v == bringIn && f.revives:
		return contested
	case v == bringIn && f.untraceable, v == pushOut && f.untraceable && !f.madeHere:
		return untraced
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
	case f.unfetched:
		return movingThere
	case f.mirrored && f.moving:
		return overtaken
	case f.unconfirmed:
		return afterAnImport(f)
	case f.isTheirs():
		return bringIn
	case f.emptyThere && f.chosen && !f.existsThere:
		return pushOut
	case f.mirrored:
		return afterAMoveThere(f)
	case !f.existsHere && !f.chosen:
		return bringIn
	case f.stillThere:
		return afterAMoveHere(f)
	case !f.existsHere:
		return bringIn
	case f.inDoubt && f.replacedHere: // The mirror may have sent the tip that is there, and the ref have gone back since.
		return byAncestry(f)
	case f.stillHere:
		return afterAMoveThere(f)
	}
	return byAncestry(f)
}

// afterAnImport is for a ref whose work may be the only copy, or may be what the other server has since dropped.
func afterAnImport(f facts) verdict {
	switch {
	case f.thereDescends:
		return bringIn
	case f.hereDescends || !f.existsThere:
		return importedAhead
	}
	return importedAside
}

// afterAMoveHere is for a ref that is at the agreed tip there.
func afterAMoveHere(f facts) verdict {
	switch {
	case !f.hereDescends && !f.replacedHere:
		return unproven
	case !f.chosen:
		return movedHere
	case f.hereDescends && f.rewound:
		return contested
	case !f.hereDescends && f.inDoubt:
		return unproven
	}
	return pushOut
}

// afterAMoveThere is for a ref with work that was pushed here, and that the other server has had. That server may only add to it.
func afterAMoveThere(f facts) verdict {
	isShared := f.followed || f.mirrored
	switch {
	case f.existsThere:
	case f.isTrunk && f.chosen:
		return forcedThere
	case isShared:
		return deletedThere
	default:
		return ignore
	}
	switch {
	case !isShared && !f.chosen:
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
