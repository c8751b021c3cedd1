// Command machinetool holds the parts of a fleet benchmark that are not shell scripts. machine.sh runs its
// other commands on each machine, and report prints the tables of a whole run.
package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// stepTimes holds the flags that place a step in time.
type stepTimes struct {
	startSeconds int64
	duration     time.Duration
}

func (s *stepTimes) register(flags *pflag.FlagSet) {
	flags.Int64Var(&s.startSeconds, "start", 0, "start of the step in Unix seconds")
	flags.DurationVar(&s.duration, "duration", 12*time.Second, "duration of the step")
}

func (s *stepTimes) getStart() time.Time { return time.Unix(s.startSeconds, 0) }

// getOnset returns the offset at which the attack of a step begins. The report covers the step from there on.
func getOnset(duration time.Duration) time.Duration { return (duration / 4).Truncate(time.Second) }

func main() {
	root := &cobra.Command{Use: "machinetool", SilenceUsage: true}
	root.AddCommand(newLimitCommand(), newSampleCommand(), newCompressCommand(), newWaitSerialCommand(), newReportCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}
