package binaries

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// writeSyncDelayOverlay writes a build overlay to overlayPath that adds delay to each sync of a server's log.
func writeSyncDelayOverlay(moduleRoot, overlayPath string, delay time.Duration) error {
	const call, imports = "err := f.thread.AppendAndSync(", "import ("
	sourcePath := filepath.Join(moduleRoot, "internal/kv/pebbledisk/filesystem.go")
	source, err := os.ReadFile(sourcePath)
	if err != nil {
		return err
	}
	if !strings.Contains(string(source), call) {
		return fmt.Errorf("cannot add a sync delay: %s does not contain %q", sourcePath, call)
	}
	patched := strings.NewReplacer(
		imports, imports+`delaytime "time";`, call, fmt.Sprintf("delaytime.Sleep(%d); %s", delay.Nanoseconds(), call),
	).Replace(string(source))
	patchedPath := overlayPath + ".source"
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: patchedPath}})
	return errors.Join(err, os.WriteFile(patchedPath, []byte(patched), 0o600), os.WriteFile(overlayPath, overlay, 0o600))
}
