package cellwire

import "fmt"

// Describe returns one line of text for each message of payload, for the simulator's traces.
func Describe(payload []byte) ([]string, error) {
	messages, err := Decode(payload)
	lines := make([]string, len(messages))
	for index, message := range messages {
		lines[index] = fmt.Sprintf("shard %d %T %.320s", message.GetLog().Shard, message, fmt.Sprintf("%+v", message))
	}
	return lines, err
}
