package migrate

import (
	"context"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/repo/owners"
)

// A caller's sets in the old index were named by its user name, a NUL and its credential, which is empty in those that
// all the user's credentials shared. One user's sets were in one partition.
const (
	// kindView had every ref that the caller had named, before format 3. From then on it had those that it had pushed or been refused.
	kindView = 'v'
	// kindHint had, under one of these suffixes, those that it had fetched or pushed. With neither, it had a repository's stand-ins.
	kindHint, fetchedSuffix, pushedSuffix = 'h', " fetched", " pushed"
	// tentativeSuffix followed a name that release 0.1 noted before it knew that the ref exists.
	tentativeSuffix = "?"

	namesPerLoad = 4000
)

// isPushed reports whether an entry is the hint of a ref that its caller may own. The ref's record says that better.
func isPushed(kind byte, e oldEntry) bool {
	return (kind == kindView || kind == kindHint) && e.value == "p"
}

// keepNames moves the refs that each caller has fetched by name to its homes. It follows declareFleets.
func keepNames(ctx context.Context, s Stores) error {
	credentials := map[string]*auth.Credential{}
	for _, c := range s.Catalog.Credentials() {
		credentials[auth.ShortID(c.ID)] = c
	}
	// Such a view has what a whole fleet pushed, which no one of it need be listed.
	isFleetsView := func(set oldSet) bool {
		user, id, _ := strings.Cut(set.name, "\x00")
		if user == "\n"+id { // It has no user name.
			user = ""
		}
		if set.kind != kindView || credentials[id] == nil {
			return false
		}
		_, isUndeclared := credentials[id].WithSharedUsers([]string{user})
		return !isUndeclared
	}
	return s.scanOldIndex(ctx, string([]byte{kindView, kindHint}), func(ctx context.Context, sets []oldSet) error {
		for names := range slices.Chunk(namesIn(slices.DeleteFunc(sets, isFleetsView)), namesPerLoad) {
			if err := (owners.Names{DB: s.ObjectDB.RefDB}).Load(ctx, names); err != nil {
				return err
			}
		}
		return nil
	})
}

// namesIn gives a name to the user as a whole only if none of its credentials has it.
func namesIn(sets []oldSet) (names []owners.Name) {
	ofCredentials := map[owners.Name]bool{}
	ofUser := func(n owners.Name) owners.Name {
		return owners.Name{Namer: owners.Namer{Repo: n.Repo, User: n.User}, Ref: n.Ref}
	}
	for _, set := range sets {
		user, credential, _ := strings.Cut(set.name, "\x00")
		if user == "" || credential == pushedSuffix {
			continue
		}
		who := owners.Namer{Repo: set.repo, User: user, Credential: strings.TrimSuffix(credential, fetchedSuffix)}
		for _, e := range set.entries {
			name := owners.Name{Namer: who, Ref: strings.TrimSuffix(e.member, tentativeSuffix), Stamp: e.stamp.UnixMicro()}
			if strings.HasPrefix(name.Ref, "refs/") {
				names = append(names, name)
				ofCredentials[ofUser(name)] = ofCredentials[ofUser(name)] || who.Credential != ""
			}
		}
	}
	return slices.DeleteFunc(names, func(n owners.Name) bool { return n.Credential == "" && ofCredentials[ofUser(n)] })
}
