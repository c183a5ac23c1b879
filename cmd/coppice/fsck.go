package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/maintain/fsck"
)

func fsckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fsck REPO",
		Short: "Check that every ref has all its objects, and that every pack is readable",
		Long: `Check that every ref has all its objects, and that every pack is readable.
The repository stays in use meanwhile.

The node hashes every object, follows every link, and has each copy of each pack read from its disk.
History that is wrong or cannot be read is a failure. A pack that is only short of a copy is a
warning, since workers repair it. Progress goes to standard error.`,
		Args: cobra.ExactArgs(1),
	}
	var report fsck.Report
	printing(cmd, func(args []string) (_ fsck.Report, err error) {
		report, err = followCheck(cmd, args[0])
		return report, err
	}, showReport)
	cmd.PostRunE = func(_ *cobra.Command, args []string) error {
		if !report.OK && report.LostPacks > 0 {
			return fmt.Errorf("%s has lost packs; put them back from a backup or a clone with `coppice mend %[1]s PATH`", args[0])
		}
		if !report.OK {
			return fmt.Errorf("%s failed the check; `coppice status` shows whether nodes are down", args[0])
		}
		return nil
	}
	return cmd
}

func followCheck(cmd *cobra.Command, repo string) (report fsck.Report, err error) {
	client, err := dial()
	if err != nil {
		return report, err
	}
	body, err := client.Open(cmd.Context(), http.MethodPost, repoPath(repo, "/fsck"), nil)
	if err != nil {
		return report, err
	}
	defer body.Close()
	for reports := json.NewDecoder(body); ; {
		if err := reports.Decode(&report); err != nil {
			return report, fmt.Errorf("the node stopped before the check was done; try again: %w", err)
		}
		if report.Done {
			return report, nil
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "checking: %s\n", checked(report))
	}
}

func checked(r fsck.Report) string {
	var files string
	if r.LFSFiles > 0 {
		files = fmt.Sprintf(" %s in Git LFS,", counted(r.LFSFiles, "file"))
	}
	return fmt.Sprintf("%s, %s,%s %s of %.1f MiB",
		counted(r.Refs, "ref"), counted(r.Objects, "object"), files, counted(r.Packs, "pack"), float64(r.Bytes)/(1<<20))
}

func showReport(w io.Writer, r fsck.Report) {
	for _, f := range r.Warnings {
		fmt.Fprintf(w, "warning: %s: %s\n", f.Ref, f.Message)
	}
	for _, f := range r.Failures {
		fmt.Fprintf(w, "failure: %s: %s\n", cmp.Or(f.Ref, "repository"), f.Message)
	}
	if r.ShortPacks > 0 {
		fmt.Fprintf(w, "%d packs are short of copies, and workers will repair them.\n", r.ShortPacks)
	}
	if r.OK {
		fmt.Fprintf(w, "ok: %s\n", checked(r))
	}
}
