package main

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/cluster/catalog"
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes and shards, and whether they need an operator",
		Long: `Show the nodes and shards, and whether they need an operator.

The node at COPPICE_URL asks all the others, so this needs no quorum. But a node that has yet to join
its cluster can only say what it is waiting for.

A group is healthy, degraded (it works, but is short of a member), down (it will resume by itself)
or stuck (it waits for members to return, or for ` + "`coppice resume` or `coppice recover`" + `).

The cluster is healthy once it has been shown that a minority of its nodes, or of its zones, may go
now. After a node has gone it is repairing, until every pack has been checked or copied.
It is balanced once it has also spread its work over any new nodes, which is safe to interrupt.`,
		Args: cobra.NoArgs,
	}
	return printing(cmd, func([]string) (catalog.Status, error) { return getStatus(cmd) }, showStatus)
}

func getStatus(cmd *cobra.Command) (catalog.Status, error) {
	return call[catalog.Status](cmd, http.MethodGet, "/status", nil)
}

func showStatus(w io.Writer, status catalog.Status) {
	fmt.Fprintf(w, "The cluster is %s. Nodes: %d. Shards: %d. Replicas: %d.\n",
		status.Health, len(status.Nodes), len(status.Groups)-1, status.Replicas)
	if status.Unconfirmed {
		fmt.Fprintln(w, "No majority can confirm your token just now, so this leaves out addresses, versions, sizes and the bucket.")
	}

	failing := slices.ContainsFunc(status.Nodes, func(n catalog.NodeStatus) bool { return len(n.Failing) > 0 })
	if failing {
		fmt.Fprintln(w, "Some background work keeps failing, and is named below.")
	}
	if b := status.Bucket; b != nil && len(b.Problems) > 0 {
		fmt.Fprintf(w, "The bucket %s is out of order for %d of the nodes.\n", b.Address, len(b.Problems))
	} else if b != nil && !failing {
		fmt.Fprintf(w, "The bucket %s is in order.\n", b.Address)
	}

	fmt.Fprintln(w, "\nNODE\tSTATE\tZONE\tROLES\tPACK GiB\tFREE GiB\tURL\tVERSION")
	for _, node := range status.Nodes {
		if node.Leaving {
			node.State += ", leaving"
		}
		disk := "-\t-"
		if d := node.Disk; d != nil {
			disk = fmt.Sprintf("%.1f\t%.1f", float64(d.PackBytes)/(1<<30), float64(d.FreeBytes)/(1<<30))
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
			node.Name, node.State, cmp.Or(node.Zone, "-"), node.Roles, disk, node.URL, node.Version)
	}

	var problems []string
	fmt.Fprintln(w, "\nGROUP\tHEALTH\tLEADER\tSLOTS\tMiB\tMEMBERS")
	for _, group := range status.Groups {
		var members []string
		for _, member := range group.Members {
			if member.Problem != "" {
				problems = append(problems, fmt.Sprintf("%s on %s: %s", group.Name, member.Node, member.Problem))
			}
			if member.State != "serving" {
				member.Node += " (" + member.State + ")"
			}
			members = append(members, member.Node)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%d\t%s\n", group.Name, group.Health, cmp.Or(group.Leader, "-"),
			group.Slots, group.Bytes>>20, strings.Join(members, ", "))
	}
	if len(problems) > 0 {
		fmt.Fprintf(w, "\n%s\n", strings.Join(problems, "\n"))
	}
	for _, advice := range status.Advice {
		fmt.Fprintf(w, "\n%s\n", advice)
	}
}
