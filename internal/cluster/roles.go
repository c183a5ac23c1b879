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

// ParseRoles reads a list such as "gateway,worker".
func ParseRoles(list string) (Roles, error) {
	var roles Roles
	for name := range strings.SplitSeq(list, ",") {
		i := slices.Index(roleNames, strings.TrimSpace(name))
		if i < 0 {
			return 0, fmt.Errorf("%q is not a role; choose from %s", name, AllRoles)
		}
		roles |= 1 << i
	}
	return roles, nil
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
