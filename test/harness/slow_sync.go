package harness

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// syncDelayVariable names an environment variable with a duration that the tested binary adds to each sync of its log.
const syncDelayVariable = "STRIPEDNS_TEST_SYNC_DELAY"

// writeSyncDelayOverlay returns the flags with which `go build` applies syncDelayVariable; none if that is unset.
func writeSyncDelayOverlay(root string) (flags []string, err error) {
	text := os.Getenv(syncDelayVariable)
	if text == "" {
		return nil, nil
	}
	delay, err := time.ParseDuration(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", syncDelayVariable, err)
	}
	const call, imports = "err := f.thread.AppendAndSync(", "import ("
	sourcePath := filepath.Join(root, "internal/kv/pebbledisk/filesystem.go")
	source, err := os.ReadFile(sourcePath)
	if err != nil {
		return nil, err
	}
	if !strings.Contains(string(source), call) {
		return nil, fmt.Errorf("%s: %s does not contain %q", syncDelayVariable, sourcePath, call)
	}
	patched := strings.NewReplacer(
		imports, imports+`delaytime "time";`, call, fmt.Sprintf("delaytime.Sleep(%d); %s", delay.Nanoseconds(), call),
	).Replace(string(source))
	patchedPath, overlayPath := filepath.Join(buildDirectory, "filesystem.go"), filepath.Join(buildDirectory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: patchedPath}})
	err = errors.Join(err, os.WriteFile(patchedPath, []byte(patched), 0o600), os.WriteFile(overlayPath, overlay, 0o600))
	return []string{"-overlay", overlayPath}, err
}
