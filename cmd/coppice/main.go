// Coppice is a Git server for one huge repository that thousands push to at once. This command runs
// its nodes, and administers them.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"coppice.dev/coppice/internal/node"
	"coppice.dev/coppice/internal/support/typed"
)

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "coppice",
		Short: "A Git server for one huge repository that thousands push to at once",
		Long: `A Git server for one huge repository that thousands push to at once.

Start with "coppice dev". The commands that administer a cluster read COPPICE_URL and COPPICE_TOKEN.`,
		Version:       node.Version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(pointToHelp)
	root.AddCommand(
		devCommand(), nodeCommand(), cacheCommand(), statusCommand(), settingsCommand(), resumeCommand(), recoverCommand(), fsckCommand(),
		repoCommand(), importCommand(), policyCommand(), ruleCommand(), tokenCommand(), keyCommand(), trustCommand(), quotaCommand(),
		namesCommand(), mirrorCommand(), webhookCommand(), lfsCommand(),
		mendCommand(), bucketCommand(), refCommand(), checkCommand(), queueCommand(), explainCommand(), watchCommand(),
		backupCommand(), restoreCommand(), backupsCommand(), upgradeCommand(), benchCommand(), versionCommand(),
	)
	explainArguments(root)
	refuseSecondRepo(root)
	completeArguments(root)
	return root
}

// explainArguments has every command say what it takes, where cobra would only count what it got.
func explainArguments(cmd *cobra.Command) {
	if check := cmd.Args; check != nil {
		cmd.Args = func(cmd *cobra.Command, args []string) error {
			err := check(cmd, args)
			if err != nil && !cmd.HasSubCommands() {
				err = fmt.Errorf("usage: %s", cmd.UseLine())
			}
			return pointToHelp(cmd, err)
		}
	}
	for _, child := range cmd.Commands() {
		explainArguments(child)
	}
}

// refuseSecondRepo makes it an error to give --repo twice, where the last would silently win.
func refuseSecondRepo(cmd *cobra.Command) {
	if flag := cmd.Flags().Lookup("repo"); flag != nil && flag.Value.Type() == "string" {
		flag.Value = singleRepo{flag.Value, flag}
	}
	for _, child := range cmd.Commands() {
		refuseSecondRepo(child)
	}
}

type singleRepo struct {
	pflag.Value
	flag *pflag.Flag
}

func (s singleRepo) Set(name string) error {
	if s.flag.Changed {
		return fmt.Errorf("it was already given as %q, and takes one repository; run the command once for each", s.String())
	}
	return s.Value.Set(name)
}

func pointToHelp(cmd *cobra.Command, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
}

// tidyVariables drops the stray bytes that a file of secrets leaves in a variable. A node's keys are read by node.Config.
func tidyVariables() {
	for _, name := range []string{"COPPICE_URL", "COPPICE_TOKEN", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN", "AWS_REGION"} {
		if value, set := os.LookupEnv(name); set {
			os.Setenv(name, typed.Value(value))
		}
	}
}

func main() {
	tidyVariables()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "coppice:", err)
		os.Exit(1)
	}
}
