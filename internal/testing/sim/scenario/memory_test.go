package scenario

import (
	"errors"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

func TestMemberWithoutMemoryEndsAnImport(t *testing.T) {
	const loadCount, valueSize = 20, 100_000
	for name, isLeader := range map[string]bool{"follower": false, "leader": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			member := map[bool]*world.Server{false: c.E, true: c.A}[isLeader]
			load := kv.Write{Kind: kv.WriteLoad, Class: kv.ClassImport, Shard: dataShard}
			load.Items = []kv.Item{{Key: kv.MakeShardKey(2, dataShard, 1, 0), Value: make([]byte, valueSize)}}
			runImport := func() (err error) {
				c.await("the end of the import", c.start(c.writer, func() bool {
					for count := 0; count < loadCount && err == nil; count++ {
						err = c.writer.Write(t.Context(), load)[0].Err
					}
					return true
				}))
				return err
			}
			member.LacksMemory = true
			if err := runImport(); !errors.Is(err, kv.ErrDiskFull) {
				t.Fatalf("%s error %v, expected a refusal", violationPrefix, err)
			}
			c.write()
			member.LacksMemory = false
			c.RunFor(3 * time.Second)
			if err := runImport(); err != nil {
				t.Fatalf("%s error %v, expected none", violationPrefix, err)
			}
		})
	}
}
