package backup

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"filippo.io/age/armor"
)

// StandardStream is the path that stands for standard input or output.
const StandardStream = "-"

// maxArmorStartSize covers armor.Header and the white space that armor.NewReader allows before it.
const maxArmorStartSize = 1024 + len(armor.Header)

// openSeekable opens an archive for random access. One that is in a pipe, or in the ASCII armor of age, is first copied to
// a temporary file without a name, and stays encrypted there.
func openSeekable(path string) (_ *os.File, err error) {
	file := os.Stdin
	if path != StandardStream {
		if file, err = os.Open(path); err != nil {
			return nil, err
		}
	}
	buffered := bufio.NewReader(file)
	start, _ := buffered.Peek(maxArmorStartSize) // A later read reports the error.
	var input io.Reader = buffered
	if bytes.HasPrefix(bytes.TrimSpace(start), []byte(armor.Header)) {
		input = armor.NewReader(buffered)
	} else if _, err := file.Seek(0, io.SeekStart); err == nil {
		return file, nil
	}
	defer file.Close()
	temporary, err := os.CreateTemp("", "stripedns-restore-")
	if err != nil {
		return nil, err
	}
	if err = os.Remove(temporary.Name()); err == nil {
		_, err = io.Copy(temporary, input)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("read backup %s: %w", path, err), temporary.Close())
	}
	return temporary, nil
}
