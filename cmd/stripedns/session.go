package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/ops/admin"
)

const (
	// clusterVariable names the environment variable that supplies the default of --cluster.
	clusterVariable = "STRIPEDNS_CLUSTER"
	// shortTimeout is the default of --timeout for a command whose work does not grow with the data.
	shortTimeout = 30 * time.Second
	noTimeout    = time.Duration(0)
)

// sessionFunc is the body of a command that talks to a cluster.
type sessionFunc func(ctx context.Context, session *admin.Session, arguments []string) error

// addClusterFlag adds --cluster, which is required unless the environment supplies it.
func addClusterFlag(command *cobra.Command) *string {
	path := command.Flags().String("cluster", os.Getenv(clusterVariable), "cluster.json `FILE` from dev or init (default $"+clusterVariable+")")
	if *path == "" {
		cobra.CheckErr(command.MarkFlagRequired("cluster"))
	}
	return path
}

// withSession adds --cluster and --timeout to command, and makes it connect and call run.
func withSession(command *cobra.Command, defaultTimeout time.Duration, run sessionFunc) *cobra.Command {
	return withConnection(command, defaultTimeout, admin.Connect, run)
}

// withConnection is withSession with another way to connect.
func withConnection(
	command *cobra.Command, defaultTimeout time.Duration, connect func(context.Context, string) (*admin.Session, error), run sessionFunc,
) *cobra.Command {
	path := addClusterFlag(command)
	command.Flags().Duration("timeout", defaultTimeout, "fail after this `DURATION`; 0 means no limit")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return runWithTimeout(command, func(ctx context.Context) error {
			session, err := connect(ctx, *path)
			// A command with --wait also waits for the first server to listen.
			for isWaiting, _ := command.Flags().GetBool("wait"); isWaiting && errors.Is(err, admin.ErrNoServer); {
				if timeutil.Sleep(ctx, waitPollInterval) != nil {
					break
				}
				session, err = connect(ctx, *path)
			}
			if err != nil {
				return err
			}
			defer session.Close()
			return run(ctx, session, arguments)
		})
	}
	return command
}

// runWithTimeout calls run under the command's --timeout.
func runWithTimeout(command *cobra.Command, run func(context.Context) error) error {
	ctx := command.Context()
	timeout, _ := command.Flags().GetDuration("timeout")
	if timeout != noTimeout {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	err := run(ctx)
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("--timeout %v expired: %w", timeout, err)
	}
	return err
}

func addJSONFlag(command *cobra.Command, isJSON *bool) {
	command.Flags().BoolVar(isJSON, "json", false, "print JSON")
}

func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// newTable returns a writer that aligns tab-separated columns on standard output when it is flushed.
func newTable(header string) *tabwriter.Writer {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, header)
	return table
}

// printMessage writes one line for a person to standard error, which keeps standard output for data.
func printMessage(format string, arguments ...any) { fmt.Fprintf(os.Stderr, format+"\n", arguments...) }

// suggestReplace adds the remedy to an error that reports something that exists.
func suggestReplace(err error) error {
	if errors.Is(err, catalog.ErrExists) || errors.Is(err, os.ErrExist) {
		return fmt.Errorf("%w: use --replace to overwrite it", err)
	}
	return err
}

// printOnSuccess prints one line if err is nil, and returns err.
func printOnSuccess(err error, format string, arguments ...any) error {
	if err == nil {
		fmt.Printf(format+"\n", arguments...)
	}
	return err
}
