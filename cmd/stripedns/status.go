package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/ops/admin"
)

// waitPollInterval is the pause between two polls of `status --wait`.
const waitPollInterval = 250 * time.Millisecond

func newStatusCommand() *cobra.Command {
	var isJSON, isComplete, isWaiting bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Print the health of the servers and shards, and the progress of rebuilds",
		Long: `Print the health of the servers and shards, and the progress of rebuilds.

A cluster is healthy when every shard has all 5 members up and caught up, with no
rebuild or replacement under way, every cell group has 5 serving members, and
enough witnesses run to revoke a cell.
Without --wait, the exit code is 0 whenever a server is reachable, healthy or not.`,
		Example: `  stripedns status --cluster cluster.json
  stripedns status --cluster cluster.json --wait --timeout 10m && echo next domain`,
		Args: cobra.NoArgs,
	}
	addJSONFlag(command, &isJSON)
	command.Flags().BoolVar(&isComplete, "all", false, "list every server and unhealthy shard of a large cluster")
	command.Flags().BoolVar(&isWaiting, "wait", false, "wait until the cluster is healthy, and fail if --timeout expires first")
	return withConnection(command, shortTimeout, admin.ConnectAsObserver, func(ctx context.Context, session *admin.Session, _ []string) error {
		status, waitErr := session.GetStatus(ctx), error(nil)
		for isWaiting && !status.Healthy && waitErr == nil {
			select {
			case <-ctx.Done():
				waitErr = errors.New(status.Summarize())
			case <-time.After(waitPollInterval):
				// A poll that the timeout cuts short would show every server as unreachable.
				status = session.GetStatus(context.WithoutCancel(ctx))
			}
		}
		if isJSON {
			return cmp.Or(printJSON(status), waitErr)
		}
		return cmp.Or(admin.WriteStatus(os.Stdout, status, isComplete), waitErr)
	})
}
