package binaries

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// Patch replaces the only occurrence of Original in the file at Path, which is absolute or relative to go.mod.
type Patch struct{ Path, Original, Replacement string }

// ListSyncDelayPatches returns the patches that add delay to each sync of a server's log.
func ListSyncDelayPatches(delay time.Duration) []Patch {
	const path, call, imports = "internal/kv/pebbledisk/filesystem.go", "err := f.thread.AppendAndSync(", "import ("
	return []Patch{
		{path, imports, imports + `delaytime "time";`},
		{path, call, fmt.Sprintf("delaytime.Sleep(%d); %s", delay.Nanoseconds(), call)},
	}
}

// WriteOverlay writes the argument of `go build -overlay` to overlayPath, and the patched files beside it.
func WriteOverlay(moduleRoot, overlayPath string, patches []Patch) error {
	patchedPaths := map[string]string{}
	for _, patch := range patches {
		path := patch.Path
		if !filepath.IsAbs(path) {
			path = filepath.Join(moduleRoot, path)
		}
		sourcePath, isPatched := patchedPaths[path]
		if !isPatched {
			sourcePath, patchedPaths[path] = path, fmt.Sprintf("%s.source%d", overlayPath, len(patchedPaths))
		}
		source, err := os.ReadFile(sourcePath)
		if err != nil {
			return err
		}
		if count := strings.Count(string(source), patch.Original); count != 1 {
			return fmt.Errorf("cannot patch %s: it has %d occurrences of %q, expected 1", path, count, patch.Original)
		}
		if err := os.WriteFile(patchedPaths[path], []byte(strings.Replace(string(source), patch.Original, patch.Replacement, 1)), 0o600); err != nil {
			return err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": patchedPaths})
	if err != nil {
		return err
	}
	return os.WriteFile(overlayPath, overlay, 0o600)
}
