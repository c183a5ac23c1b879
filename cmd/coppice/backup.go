package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/client/backup"
)

const aboutDest = `DEST is a folder on this machine, or s3://BUCKET/PREFIX[?endpoint=URL][&region=NAME] with keys
in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. It holds the backups of one repository.`

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup REPO DEST",
		Short: "Copy a repository to a folder or a bucket, while it is in use",
		Long: `Copy a repository to a folder or a bucket, while it is in use: every ref with its history, the
policy and the ref logs. Each ref is saved as it was at some moment after the command began.
If the cluster has lost part of a branch, the command saves the rest, names that branch, and fails.

` + aboutDest + `
Run again, the command adds a newer backup, and copies only what DEST lacks. That also resumes
one that was interrupted. See also ` + "`coppice restore` and `coppice backups`.",
		Args: cobra.ExactArgs(2),
	}
	// With this, clients can keep their tokens after a restore. It is off because whoever reads the backup would learn who has
	// access. Give it if the backup is to replace a lost cluster. See journal/off-by-default.md.
	credentials := cmd.Flags().Bool("credentials", false, "also save the tokens, keys and trusts that name the repository")
	var saved copied
	cmd.PostRunE = func(_ *cobra.Command, args []string) error {
		return unlessWhole(cmd, saved, args[1], fmt.Sprintf("See `coppice fsck %s` and `coppice mend --help`.", saved.Repo))
	}
	return printing(cmd, func(args []string) (_ copied, err error) {
		saved, err = runJob(cmd, args, *credentials, func(job *backup.Job) (backup.Summary, error) { return job.Backup(cmd.Context()) })
		return saved, err
	}, func(w io.Writer, done copied) {
		fmt.Fprintf(w, "Saved backup %s of %s: %s\n", done.ID, done.Repo, done)
	})
}

// unlessWhole fails a command whose backup is partial, once it has done the rest.
func unlessWhole(cmd *cobra.Command, done copied, dest, advice string) error {
	if len(done.LeftOut) == 0 {
		return nil
	}
	var lacking strings.Builder
	for _, name := range done.LeftOut[:min(len(done.LeftOut), maxFailuresTold)] {
		fmt.Fprintf(&lacking, "  %s\n", backup.DescribeLeftOut(name))
	}
	if more := len(done.LeftOut) - maxFailuresTold; more > 0 {
		fmt.Fprintf(&lacking, "  and %d more, which `coppice backups list --json` names\n", more)
	}
	if store, err := backup.OpenStore(cmd.Context(), dest); err == nil {
		if ids, _ := backup.Fallbacks(cmd.Context(), store, done.ID); len(ids) > 0 {
			fmt.Fprintf(&lacking, "The last sound copies, if any were saved, are in backup %s.\n", strings.Join(ids, " or "))
		}
	}
	return fmt.Errorf("backup %s is partial. It lacks these, which the cluster had lost:\n%s%s", done.ID, &lacking, advice)
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore REPO DEST",
		Short: "Create a repository from the latest backup in a folder or a bucket",
		Long: `Create a repository from the latest backup in a folder or a bucket. The cluster may be of any size,
and REPO may be any name that is free. It is not served until it is whole. Run the command again to
resume after an interruption.

` + aboutDest + `
To put back one branch after a force-push or a deletion, see ` + "`coppice ref restore`.",
		Args: cobra.ExactArgs(2),
	}
	id := cmd.Flags().String("backup", "", "the `id` or number of an older backup")
	// This saves giving out new tokens. It is off because it undoes each revocation since the backup. Give it if you can
	// revoke those again. See journal/off-by-default.md.
	credentials := cmd.Flags().Bool("credentials", false, "also restore the saved credentials, even any that were revoked since")
	var restored copied
	cmd.PostRunE = func(_ *cobra.Command, args []string) error {
		return unlessWhole(cmd, restored, args[1], "The rest is served. To get those back, restore an earlier backup under another name, and push them.")
	}
	return printing(cmd, func(args []string) (_ copied, err error) {
		restored, err = runJob(cmd, args, *credentials, func(job *backup.Job) (backup.Summary, error) { return job.Restore(cmd.Context(), *id) })
		return restored, err
	}, func(w io.Writer, done copied) {
		fmt.Fprintf(w, "Restored %s from backup %s, of %s at %s: %s\n", cmd.Flags().Arg(0), done.ID, done.Repo, timeOr(done.Began, ""), done)
		if done.Credentials > 0 && !*credentials {
			fmt.Fprintln(w, "Its credentials were left out, since --credentials was not given.")
		}
	})
}

// copied is what a backup or a restore did.
type copied struct {
	backup.Summary
	Copied  int64   `json:"bytes_copied"`
	Seconds float64 `json:"seconds"`
}

func (c copied) String() string {
	return fmt.Sprintf("%s, %s. Copied %s in %.1fs.", counted(c.Refs, "ref"), inBytes(c.Bytes), inBytes(c.Copied), c.Seconds)
}

func inBytes(n int64) string { return humanize.IBytes(uint64(n)) }

func counted[N int | int64](n N, noun string) string {
	return fmt.Sprint(n, " ", english.PluralWord(int(n), noun, ""))
}

func runJob(cmd *cobra.Command, args []string, credentials bool, work func(*backup.Job) (backup.Summary, error)) (copied, error) {
	began := time.Now()
	client, err := dial()
	if err != nil {
		return copied{}, err
	}
	job := &backup.Job{Cluster: client, Repo: args[0], Credentials: credentials}
	if job.Store, err = backup.OpenStore(cmd.Context(), args[1]); err != nil {
		return copied{}, err
	}
	stop := showProgress(cmd.ErrOrStderr(), job)
	summary, err := work(job)
	stop(err == nil)
	if err != nil && cmd.Context().Err() != nil {
		err = errors.New("interrupted; run the same command to resume")
	}
	return copied{summary, job.Copied.Load(), time.Since(began).Seconds()}, err
}

func backupsCommand() *cobra.Command {
	cmd := group("backups", "List, verify and prune backups", backupsListCommand(), backupsVerifyCommand(), backupsPruneCommand())
	cmd.Long = "List, verify and prune backups. These commands need no cluster.\n\n" + aboutDest
	return cmd
}

// backups is some backups, oldest first.
type backups struct {
	Backups []backup.Listed `json:"backups"`
}

func backupsListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list DEST", Short: "List the finished backups, oldest first", Args: cobra.ExactArgs(1)}
	return printing(cmd, func(args []string) (list backups, err error) {
		store, err := backup.OpenStore(cmd.Context(), args[0])
		if err == nil {
			list.Backups, err = backup.List(cmd.Context(), store)
		}
		return list, err
	}, func(w io.Writer, list backups) {
		fmt.Fprintln(w, "ID\tREPO\tBEGAN\tREFS\tSIZE\tCREDENTIALS\tLEFT OUT")
		for _, b := range list.Backups {
			fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%s\t%d\t%d\n",
				b.ID, b.Repo, timeOr(b.Began, "damaged"), b.Refs, inBytes(b.Bytes), b.Credentials, len(b.LeftOut))
		}
	})
}

func backupsVerifyCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "verify DEST", Short: "Read every file of every backup, and check it", Args: cobra.ExactArgs(1)}
	id := cmd.Flags().String("backup", "", "the `id` or number of the only backup to verify")
	var verified backups
	printing(cmd, func(args []string) (_ backups, err error) {
		job := &backup.Job{}
		if job.Store, err = backup.OpenStore(cmd.Context(), args[0]); err == nil {
			stop := showProgress(cmd.ErrOrStderr(), job)
			verified.Backups, err = job.Verify(cmd.Context(), *id)
			stop(err == nil)
		}
		return verified, err
	}, func(w io.Writer, list backups) {
		for _, b := range list.Backups {
			if len(b.Problems) == 0 && len(b.LeftOut) > 0 {
				fmt.Fprintf(w, "ok: %s, but it is partial, and lacks %s\n", b.ID, counted(len(b.LeftOut), "item"))
			} else if len(b.Problems) == 0 {
				fmt.Fprintf(w, "ok: %s\n", b.ID)
			}
			for _, problem := range b.Problems {
				fmt.Fprintf(w, "damaged: %s: %s\n", b.ID, problem)
			}
		}
	})
	cmd.PostRunE = func(*cobra.Command, []string) error {
		if slices.ContainsFunc(verified.Backups, func(b backup.Listed) bool { return len(b.Problems) > 0 }) {
			return errors.New("some backups are damaged; move the damaged files away, and the next backup will copy what they held")
		}
		return nil
	}
	return cmd
}

func backupsPruneCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "prune DEST --keep N", Short: "Remove all but the latest backups, and the files that only they need", Args: cobra.ExactArgs(1),
	}
	keep := cmd.Flags().Int("keep", 0, "the `number` of backups to keep")
	_ = cmd.MarkFlagRequired("keep")
	return printing(cmd, func(args []string) (backup.Pruned, error) {
		store, err := backup.OpenStore(cmd.Context(), args[0])
		if err != nil {
			return backup.Pruned{}, err
		}
		return backup.Prune(cmd.Context(), store, *keep)
	}, func(w io.Writer, done backup.Pruned) {
		fmt.Fprintf(w, "Removed %s and kept %d. Freed %s.\n", counted(len(done.Removed), "backup"), len(done.Kept), inBytes(done.Bytes))
	})
}
