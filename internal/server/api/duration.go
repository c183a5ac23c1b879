package api

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

const day = 24 * time.Hour

// Duration is a length of time written as "90s", "1h30m" or "7d". It also serves as a flag.
type Duration time.Duration

func (d Duration) String() string {
	if length := time.Duration(d); length != 0 && length%day == 0 {
		return fmt.Sprintf("%dd", length/day)
	}
	return time.Duration(d).String()
}

// Set reads a duration, which may not be negative.
func (d *Duration) Set(text string) error {
	length, err := time.ParseDuration(text)
	if number, inDays := strings.CutSuffix(text, "d"); inDays {
		var days uint64
		days, err = strconv.ParseUint(number, 10, 16)
		length = time.Duration(days) * day
	}
	if err != nil || length < 0 {
		return fmt.Errorf("%.32q is not a duration such as 90s, 1h30m or 7d", text)
	}
	*d = Duration(length)
	return nil
}

// Type names the flag's value in help.
func (Duration) Type() string { return "duration" }

// MarshalText is String.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText is Set.
func (d *Duration) UnmarshalText(text []byte) error { return d.Set(string(text)) }
