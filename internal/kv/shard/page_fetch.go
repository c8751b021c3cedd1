package shard

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
)

// maxPageAttempts is the number of timeouts after which a page is given up.
const maxPageAttempts = 10

// pageSources ranks the voters of a shard as sources of pages. It counts, by slot, the requests
// since the last page from that voter.
type pageSources [kv.GroupSize]int

// pageFetch collects one page from enough voters to decode it.
type pageFetch struct {
	request pageRequest
	pages   pagemerge.Pages
	sources *pageSources
	// isRequested marks the slots that have been sent the request, and isPending those of them that have not replied.
	isRequested, isPending [kv.GroupSize]bool
	// pendingSince is the time of the first request that a slot has not replied to.
	pendingSince [kv.GroupSize]time.Duration
	// sentAt is the time of the last request, and attemptAt that of the first one of this attempt.
	sentAt, attemptAt time.Duration
	attemptCount      int
	// onDone receives the last key that the page covered.
	onDone func(last kv.Key)
}

// selectSources returns up to count slots that have not been asked, those that answered lately
// first, and counts them as asked.
func (f *pageFetch) selectSources(now time.Duration, random *rand.Rand, ownSlot kv.Slot, count int) []int {
	slots := slices.DeleteFunc(random.Perm(kv.GroupSize), func(slot int) bool { return f.isRequested[slot] || kv.Slot(slot) == ownSlot })
	slices.SortStableFunc(slots, func(a, b int) int { return cmp.Compare(f.sources[a], f.sources[b]) })
	slots = slots[:min(count, len(slots))]
	for _, slot := range slots {
		if !f.isPending[slot] {
			f.pendingSince[slot] = now
		}
		f.isRequested[slot], f.isPending[slot] = true, true
		f.sources[slot]++
	}
	f.sentAt = now
	return slots
}

// startRetry makes every voter that has not answered a source again. It returns false once the
// attempts are used up.
func (f *pageFetch) startRetry() bool {
	for slot, page := range f.pages {
		f.isRequested[slot] = page != nil
	}
	f.attemptCount++
	return f.attemptCount < maxPageAttempts
}

// forgetRefusals makes the voters that have replied without a page sources again.
func (f *pageFetch) forgetRefusals() {
	for slot, page := range f.pages {
		f.isRequested[slot] = page != nil || f.isPending[slot]
	}
}

// addPage reports whether a quorum has now answered.
func (f *pageFetch) addPage(slot kv.Slot, page *pagemerge.Page) bool {
	f.pages[slot], f.sources[slot] = page, 0
	return f.pages.Count() >= kv.Quorum
}
