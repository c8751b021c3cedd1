package rrset

import (
	"bytes"
	"encoding/json"
	"fmt"
	"iter"
	"strings"
)

// ListMembers yields the name and value of each member of the valid JSON object data, including repeated names.
func ListMembers(data []byte) iter.Seq2[string, json.RawMessage] {
	return func(yield func(string, json.RawMessage) bool) {
		decoder := json.NewDecoder(bytes.NewReader(data))
		if start, _ := decoder.Token(); start != json.Delim('{') {
			return
		}
		for {
			var value json.RawMessage
			token, _ := decoder.Token()
			if name, isName := token.(string); !isName || decoder.Decode(&value) != nil || !yield(name, value) {
				return
			}
		}
	}
}

// IsConditionName reports whether a JSON member or a query parameter is taken for a condition.
func IsConditionName(name string) bool { return strings.HasPrefix(strings.ToLower(name), "if") }

// MayHoldCondition is false only if no member in the JSON text data is a condition. It spares most requests a second decoding.
func MayHoldCondition(data []byte) bool {
	// The name of a condition may be escaped.
	return bytes.Contains(bytes.ToLower(data), []byte(`"if`)) || bytes.Contains(data, []byte(`\u`))
}

// checkConditions fails if json.Unmarshal discards a condition of the encoded Edit data.
func checkConditions(data []byte) error {
	if !MayHoldCondition(data) {
		return nil
	}
	isSeen := map[string]bool{}
	for member, value := range ListMembers(data) {
		name := strings.ToLower(member)
		switch {
		case name == "records":
			if err := checkRecordMembers(value); err != nil {
				return err
			}
		case !IsConditionName(name):
		case name != "if_version" && name != "if_absent":
			return fmt.Errorf("unknown condition %q, expected if_version or if_absent", member)
		case isSeen[name]:
			return fmt.Errorf("condition %q is repeated", member)
		case name == "if_version" && string(value) == "null":
			return fmt.Errorf("condition %q is null, expected a version such as \"3.17\", or no such field", member)
		}
		isSeen[name] = true
	}
	return nil
}

func checkRecordMembers(list []byte) error {
	if !MayHoldCondition(list) {
		return nil
	}
	var records []json.RawMessage
	if err := json.Unmarshal(list, &records); err != nil {
		return err
	}
	for _, record := range records {
		for member := range ListMembers(record) {
			if IsConditionName(member) {
				return fmt.Errorf("condition %q is in a record, expected it in the RRset", member)
			}
		}
	}
	return nil
}
