package main

import (
	"errors"
	"math"
	"regexp"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
)

// refsFlag gives a command --refs, which takes a list with commas and may be repeated.
func refsFlag(cmd *cobra.Command, usage string) *[]string {
	refs := cmd.Flags().StringSlice("refs", nil, usage)
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if cmd.Flags().Changed("refs") && len(*refs) == 0 { // as when a script's variable is unset
			return errors.New("--refs is empty; for every ref, leave it out")
		}
		return nil
	}
	return refs
}

// decimalComma finds a comma that does not part thousands. The library drops it, and would take 1,5MB for 15 MB.
var decimalComma = regexp.MustCompile(`,(\d{0,2}(\D|$)|\d{4})`)

// parseSize reads a number of bytes, such as 10MiB.
func parseSize(text string) (int64, error) {
	bytes, err := humanize.ParseBytes(text)
	switch {
	case decimalComma.MatchString(text):
		return 0, errors.New("write a fraction with a point")
	case bytes > math.MaxInt64:
		return 0, errors.New("it is too large")
	}
	return int64(bytes), err
}
