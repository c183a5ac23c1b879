package auth

import "slices"

// maxSharedUsers bounds a record (I7). One that would have more is Shared for every user name.
const maxSharedUsers = 1000

// IsShared reports whether the caller is declared to be one of many under its user name.
func (who Identity) IsShared() bool {
	return who.Shared || len(who.sharedUsers) > 0 && slices.Contains(who.sharedUsers, hashOfUser(who.Person()))
}

// hashOfUser keeps user names out of the catalog, and so out of its audit log.
func hashOfUser(person string) string { return ShortID(digest("user", person)) }

// WithSharedUsers returns a record that counts as Shared for some more people, and whether it differs.
func (c Credential) WithSharedUsers(people []string) (_ Credential, changed bool) {
	hashes := slices.Clone(c.SharedUsers)
	for _, person := range people {
		hashes = append(hashes, hashOfUser(person))
	}
	slices.Sort(hashes)
	hashes = slices.Compact(hashes)
	if c.Shared || len(hashes) == len(c.SharedUsers) {
		return c, false
	}
	c.SharedUsers, c.SharedUsersCounted = hashes, c.SharedUsersCounted || len(c.SharedUsers) == 0
	if len(hashes) > maxSharedUsers {
		c.Shared, c.SharedUsers = true, nil
	}
	return c, true
}

// WithOnlySharedUsers returns a record that no longer counts as Shared for any but some people.
func (c Credential) WithOnlySharedUsers(people []string) Credential {
	isKept := map[string]bool{}
	for _, person := range people {
		isKept[hashOfUser(person)] = true
	}
	c.SharedUsers = slices.DeleteFunc(slices.Clone(c.SharedUsers), func(hash string) bool { return !isKept[hash] })
	c.SharedUsersCounted = len(c.SharedUsers) > 0
	return c
}
