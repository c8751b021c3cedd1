package config

import (
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// TSIG is a shared key that signs DNS messages.
type TSIG struct {
	Name      string `json:"name"`
	Algorithm string `json:"algorithm,omitempty"`
	// Secret is in base64.
	Secret string `json:"secret,omitempty"`
}

var (
	keyNamePattern      = regexp.MustCompile(`(?m)^\s*key\s+"?([^"\s{]+)"?\s*\{`)
	keyAlgorithmPattern = regexp.MustCompile(`(?m)(?:^|[{;])\s*algorithm\s+"?([\w.-]+)"?\s*;`)
	keySecretPattern    = regexp.MustCompile(`(?m)(?:^|[{;])\s*secret\s+"([^"]+)"\s*;`)
)

// FormatKeyFile returns the key as a BIND key statement, which `nsupdate -k` and `dig -k` read.
func (t TSIG) FormatKeyFile() string {
	return fmt.Sprintf("key \"%s\" {\n\talgorithm %s;\n\tsecret \"%s\";\n};\n", t.Name, t.Algorithm, t.Secret)
}

// DecodeSecret returns the bytes of the secret.
func (t TSIG) DecodeSecret() ([]byte, error) {
	secret, err := base64.StdEncoding.DecodeString(t.Secret)
	if err != nil {
		return nil, fmt.Errorf("the secret of key %s is not base64", t.Name)
	}
	return secret, nil
}

// LoadKeyFile reads a file with one BIND key statement, such as `tsig-keygen` writes.
func LoadKeyFile(path string) (TSIG, error) {
	content, err := readText(path)
	if err != nil {
		return TSIG{}, err
	}
	var fields []string
	for _, pattern := range []*regexp.Regexp{keyNamePattern, keyAlgorithmPattern, keySecretPattern} {
		matches := pattern.FindAllSubmatch(content, -1)
		if len(matches) != 1 {
			return TSIG{}, &FileError{Path: path, Err: errors.New(`expected exactly one statement: key "NAME" { algorithm ALGORITHM; secret "BASE64"; };`)}
		}
		fields = append(fields, string(matches[0][1]))
	}
	return TSIG{Name: fields[0], Algorithm: strings.ToLower(fields[1]), Secret: fields[2]}, nil
}
