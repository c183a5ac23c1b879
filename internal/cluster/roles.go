package cluster

import (
	"fmt"
	"slices"
	"strings"
)

// Roles is a set of the jobs that a node does.
type Roles uint8

// The roles.
const (
	RoleGateway Roles = 1 << iota
	RoleRefs
	RolePacks
	RoleWorker

	AllRoles = RoleGateway | RoleRefs | RolePacks | RoleWorker
)

var roleNames = []string{"gateway", "refs", "packs", "worker"}

// UnmarshalText reads a list such as "gateway,worker".
func (r *Roles) UnmarshalText(list []byte) error {
	*r = 0
	for name := range strings.FieldsFuncSeq(string(list), func(c rune) bool { return c == ',' }) {
		i := slices.Index(roleNames, strings.TrimSpace(name))
		if i < 0 {
			return fmt.Errorf("%q is not a role; choose from %s", name, AllRoles)
		}
		*r |= 1 << i
	}
	return nil
}

// Has reports whether the set includes a role.
func (r Roles) Has(role Roles) bool { return r&role != 0 }

func (r Roles) String() string {
	var names []string
	for i, name := range roleNames {
		if r.Has(1 << i) {
			names = append(names, name)
		}
	}
	return strings.Join(names, ",")
}

// MarshalText implements encoding.TextMarshaler.
func (r Roles) MarshalText() ([]byte, error) { return []byte(r.String()), nil }
