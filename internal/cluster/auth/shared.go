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
	c.SharedUsers = hashes
	if len(hashes) > maxSharedUsers {
		c.Shared, c.SharedUsers = true, nil
	}
	return c, true
}
