package gateway

import (
	"net/http"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/advertise"
)

// refusingClashes makes a listing fail rather than show both x and x/y, which a recovery may leave until they have been parted.
// Git would store one of the two and then give up. The State is from before the listing was read.
func (g *Gateway) refusingClashes(before *cluster.State, listing advertise.FetchListing) advertise.FetchListing {
	if !before.NamesMayClash() && g.Catalog.State().Recovered == before.Recovered {
		return listing
	}
	runs := listing.Runs
	listing.Runs = func(yield func(advertise.Run, error) bool) {
		var names refdb.Clashes
		for run, err := range runs {
			if err == nil {
				err = firstClash(&names, run.Tips)
			}
			if !yield(run, err) || err != nil {
				return
			}
		}
	}
	return listing
}

func firstClash(names *refdb.Clashes, tips []refdb.Tip) error {
	for _, tip := range tips {
		if directory := names.Add(tip.Ref); directory != "" {
			return Problemf(http.StatusServiceUnavailable, "a recovery has left both %s and %s, which Git cannot hold together; "+
				"try again shortly, or fetch by name; if this persists, `coppice status` says what to do", directory, tip.Ref)
		}
	}
	return nil
}
