package query

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/bufferpool"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/valuecache"
)

const (
	// maxRounds bounds the sequential reads of one lookup: 4 for each link of the longest chain
	// under a flagged split point, as many again for retries, and 2 for each label that may have a split split record.
	maxRounds = 8*zone.MaxChainLength + zone.MaxNameLength
	// questionFieldsSize covers the type and class after a question's name.
	questionFieldsSize = 4
)

// ErrContention means that the stripes or the catalog kept changing during a lookup.
var ErrContention = errors.New("no consistent read of the stripes within the retry limit")

// Question is a query of class IN.
type Question struct {
	// Start is the header of the response and the valid, uncompressed question.
	Start []byte
	// SizeLimit is the largest response, without the space for OPT and TSIG records.
	SizeLimit int
	// IsDNSSECOK is the DO flag.
	IsDNSSECOK bool
}

// Answer is the response to a Question.
type Answer struct {
	// Message is the whole response. Its RCODE is REFUSED if no zone holds the name.
	Message []byte
	// Version is zero for NXDOMAIN, if the name's own stripe does not exist or was read from a mirror, and for the DS records
	// at the apex of a nested zone.
	Version dnswire.Version
	// Source names the data that answered: the matched name, else the name's stripe if that exists, else the zone.
	// Random subdomains therefore have few distinct sources. It is empty for REFUSED.
	Source []byte
	// Key is the key of the name's stripe, and Exists says whether that has a value.
	Key    kv.Key
	Exists bool
	// ReadBytes is the size of the values that the lookup has read.
	ReadBytes int
	// RoundCount is the number of sequential rounds of reads.
	RoundCount int
	// IsUnproven says that the zone's chain contradicts its records, so that the response does not validate.
	IsUnproven bool
	// IsStale says that a value was read from a snapshot of the cell.
	IsStale bool
}

// step is what a lookup needs next.
type step uint8

const (
	// stepDone means that the lookup has an answer or an error.
	stepDone step = iota
	// stepRead needs a quorum read of each stripe that is marked isRequested, and the results of those marked isAwaited.
	stepRead
	// stepBlock needs the result of makeBlockingStep to run.
	stepBlock
)

// workspace is the scratch memory that the lookups of one goroutine share.
type workspace struct {
	answerer zone.Answerer
	query    zone.Query
	// answer is valid from stepDone until the next call of advance.
	answer       Answer
	splitRecords *zone.SplitRecordCache
	// hasExpired is Cluster.HasExpired.
	hasExpired func(kv.ZoneID) bool
	// hasSnapshotKeys is Cluster.HasSnapshotKeys.
	hasSnapshotKeys func(*catalog.Zone) bool
	// now is the time of the current batch.
	now timestamp
	// pages holds interior pages, each with the time of its last read.
	pages   valuecache.Cache
	buffers bufferpool.Pool
	// These are scratch space.
	pageName, chainKey, nameBuffer, entryBody []byte
	splitPoints                               [][]byte
	hints                                     zone.HintReader

	// shared is indexed by the zone's ID, modulo its length.
	shared       [4096]*sharedValues
	history      versionHistory
	proofHistory proofHistory
	// failovers and comparisons are indexed by the key of the primary.
	failovers   map[kv.Key]failover
	comparisons map[kv.Key]comparison
	mirrorSets  mirror.SetCache
}

// resolution is the state machine of one lookup. Its buffers are reused by the next begin.
type resolution struct {
	state *catalog.State
	work  *workspace
	route catalog.Route
	// start is Question.Start, and name the question's name in lower case. They share one array.
	start, name []byte
	sizeLimit   int
	recordType  uint16
	isDNSSECOK  bool
	// isStrict says that a proof has contradicted the answer. Every value is then read, and validated like a stripe.
	isStrict bool
	// isContradicted and contradictionDelay belong to makeContradictionStep.
	isContradicted     bool
	contradictionDelay time.Duration
	// candidates belongs to makeComparisonStep.
	candidates []candidate
	// reachesApex says that an answer has led from the question's name to the apex.
	reachesApex bool
	// hasRestarted says that the reads in flight belong to discarded stripes.
	hasRestarted bool
	// hasLocks says that stripes includes a status record.
	hasLocks bool
	// hintedCount counts the targets of hints.
	hintedCount uint8
	// round counts the sequential steps that read stripes. A read that starts in a round follows all that ended in earlier ones.
	round uint16
	// confirmedRound is the round of the last linearizable read of the catalog.
	confirmedRound uint16
	// isPending says that a pending catalog change affects a name that the answer uses.
	isPending bool
	// isFromParent says that the parent of the name's zone answers. Its versions are unrelated to the name's.
	isFromParent bool
	// hasAbsence says that the answer depends on an absent stripe. firstAbsentKey is the key of the first.
	hasAbsence     bool
	firstAbsentKey kv.Key
	// hasUnstableAbsence says that an absent stripe may have existed between two of its reads.
	hasUnstableAbsence bool
	// omitsSecondAbsence ends a chain before its second absent stripe.
	omitsSecondAbsence bool
	// seenCatalog is the highest catalog version in any read.
	seenCatalog kv.CatalogVersion
	// historyPosition and startSequence are the positions of workspace.history and of the loop before the first read.
	historyPosition uint64
	startSequence   quorumread.Sequence
	// stripes starts with the name's own stripe, or with a probe if no zone holds the name.
	stripes []stripeRead
	err     error
	// stripeHash is zone.Query.StripeKey.
	stripeHash []byte
	// rootKey is the key of the root page of stripeHash, unless that is empty. expectedProofs is valid with it.
	rootKey        kv.Key
	expectedProofs zone.ProofKind
	// hintedNames holds the CNAME targets to which stripeRead.soughtName refers.
	hintedNames []byte
}

// begin resets the lookup, which then needs stepRead.
func (r *resolution) begin(state *catalog.State, question Question, work *workspace) {
	start := question.Start
	nameEnd := len(start) - questionFieldsSize
	buffer := dnswire.AppendLower(append(r.start[:0], start...), start[dnswire.HeaderSize:nameEnd])
	r.start, r.name = buffer[:len(start)], buffer[len(start):]
	r.sizeLimit, r.recordType = question.SizeLimit, binary.BigEndian.Uint16(start[nameEnd:])
	r.round, r.confirmedRound, r.seenCatalog, r.err = 1, 0, 0, nil
	r.historyPosition = work.history.position
	r.state, r.work, r.isDNSSECOK, r.isStrict = state, work, question.IsDNSSECOK, false
	r.reachesApex, r.isContradicted, r.contradictionDelay, r.candidates = false, false, 0, nil
	r.locate(&r.route)
	r.restart()
}

// locate routes the question. The parent answers DS at the apex of a nested zone.
func (r *resolution) locate(route *catalog.Route) {
	*route, r.isFromParent = r.state.RouteThrough(r.name, r.work.splitRecords), false
	if r.recordType != dns.TypeDS {
		return
	}
	parent := r.state.RouteToParent(r.name, r.work.splitRecords)
	isPending := route.IsPending || parent.IsPending
	if parent.Zone != nil && parent.Zone != route.Zone {
		*route, r.isFromParent = parent, true
	}
	route.IsPending = isPending
}

// restart discards all reads and requests the name's stripe.
func (r *resolution) restart() {
	r.stripes, r.hasRestarted = r.stripes[:0], true
	r.hasUnstableAbsence, r.omitsSecondAbsence, r.hasLocks = false, false, false
	r.stripeHash, r.hintedNames, r.hintedCount = r.stripeHash[:0], r.hintedNames[:0], 0
	own := r.addStripe(makeFirstKey(r.state, &r.route, r.name))
	own.need, own.isAwaited = zone.Required, true
	if r.route.Zone != nil && r.recordType != dns.TypeDS {
		own.requestHint(r.name, r.route.Stripe)
	}
}

// adopt routes again under a newer state. The reads stay valid if the same zone has answered for
// the name ever since the previous state.
func (r *resolution) adopt(state *catalog.State) {
	if state.Version > r.state.Version {
		r.state = state
		r.reroute()
	}
}

// reroute locates the question again, after a change of the catalog or of the known split split records.
func (r *resolution) reroute() {
	previous := r.route
	r.locate(&r.route)
	if getZoneID(&previous) != getZoneID(&r.route) || previous.Version != r.route.Version || len(previous.Stripe) != len(r.route.Stripe) {
		r.restart()
		r.prefetch()
	}
}

func getZoneID(route *catalog.Route) kv.ZoneID {
	if route.Zone == nil {
		return kv.CatalogZone
	}
	return route.Zone.ID
}

// advance runs after each step. latest is the newest cached state.
func (r *resolution) advance(latest *catalog.State) step {
	if r.hasLocks {
		r.resolveLocks()
	}
	if r.err != nil {
		return stepDone
	}
	if r.seenCatalog > r.state.Version {
		if latest.Version < r.seenCatalog {
			return stepBlock
		}
		r.adopt(latest)
	}
	if r.stripes[0].isRequested {
		return r.startRound()
	}
	if r.findIntent() >= 0 {
		return stepBlock
	}
	if splitRecord := r.findIgnoredSplitRecord(); splitRecord.Exists {
		return r.followSplitRecord(r.route.Stripe, splitRecord, latest)
	}
	status := r.buildAnswer()
	if status == zone.Unproven && !r.isStrict {
		r.isStrict = true
		status = r.buildAnswer()
	}
	if r.reachesApex && !r.acceptsMirror() && r.hasMirrorRead() {
		r.restart()
		r.startRound()
		return r.advance(latest)
	}
	if name, splitRecord := r.work.answerer.GetUnknownSplitRecord(); len(name) > 0 && status == zone.Incomplete {
		return r.followSplitRecord(name, splitRecord, latest)
	}
	if len(r.stripes) > 1 {
		if status != zone.Incomplete && r.requestUnvalidated() {
			return r.advance(latest)
		}
		if r.hasLocks {
			r.awaitStatuses()
		}
		if r.needsRound() {
			return r.startRound()
		}
		if isWaiting, _ := r.findAwaited(); isWaiting {
			return stepRead
		}
	}
	switch {
	case status == zone.Unproven && r.state.IsColocatedZone(r.route.Zone.ID):
		r.isContradicted = true
		return stepBlock
	case r.isPending && !r.isCatalogConfirmed():
		return stepBlock
	case status >= zone.Incomplete:
		r.err = fmt.Errorf("answer %s: %w", zone.FormatName(r.name), zone.ErrCorruptStripe)
	case r.isDNSSECOK && r.route.Zone != nil && r.route.Zone.Layout.Chain != nil:
		if r.err == nil && r.needsComparison() {
			return stepBlock
		}
		if r.err == nil && r.route.Zone.Signing != nil && !r.acceptsMirror() && r.getRemainingValidity(r.work.answer.Message) <= 0 {
			// A cell can still read a primary whose group has no quorum, and so gets no renewals.
			r.err = ErrSignatureExpired
		}
		r.recordProofUsage()
	}
	return stepDone
}

// findIgnoredSplitRecord returns the split record of the name's stripe if the route ignores it, and the answer may too, because it can end at
// a flagged split point. The response would then have the split record's version, which is lower than that of the name's own stripe.
func (r *resolution) findIgnoredSplitRecord() zone.SplitRecord {
	if !r.route.HasFlagged() || r.route.IsSplitPoint() {
		return zone.SplitRecord{}
	}
	return zone.GetSplitRecord(r.stripes[0].value)
}

// followSplitRecord records the split record of the split point name, and continues with the new route.
func (r *resolution) followSplitRecord(name []byte, splitRecord zone.SplitRecord, latest *catalog.State) step {
	r.work.splitRecords.Add(r.route.Zone.ID, name, splitRecord)
	r.reroute()
	r.startRound()
	return r.advance(latest)
}

// needsRound reports whether the lookup waits for a read that has not started.
func (r *resolution) needsRound() bool {
	for index := range r.stripes {
		if read := &r.stripes[index]; read.isAwaited && read.isRequested {
			return true
		}
	}
	return false
}

// isCatalogConfirmed reports whether the catalog was read after the stripes that the answer uses.
func (r *resolution) isCatalogConfirmed() bool {
	for index := range r.stripes {
		if read := &r.stripes[index]; (index == 0 || read.isUsed) && read.deliveredRound >= r.confirmedRound {
			return false
		}
	}
	return true
}

func (r *resolution) recordProofUsage() {
	usage := r.work.answerer.GetProofUsage()
	r.work.proofHistory.record(r.stripes[0].key, r.recordType, usage.Kind)
	if shared := r.work.findSharedValues(r.route.Zone.ID); shared != nil && usage.Kind == zone.SplitPointProofs {
		shared.lacksOptOut = usage.LacksOptOut
	}
}

func (r *resolution) startRound() step {
	if r.round++; r.round > maxRounds {
		r.err = ErrContention
		return stepDone
	}
	return stepRead
}

// buildAnswer fills work.answer, and requests the stripes that it lacks.
func (r *resolution) buildAnswer() (status zone.Status) {
	work, answer := r.work, &r.work.answer
	*answer = Answer{Message: append(answer.Message[:0], r.start...), Key: r.stripes[0].key, RoundCount: int(r.round)}
	r.isPending, r.hasAbsence = r.route.IsPending, false
	for index := range r.stripes {
		r.stripes[index].isUsed, r.stripes[index].isAwaited = false, false
	}
	served := r.route.Zone
	if served == nil {
		dnswire.SetFlags(answer.Message, dnswire.GetFlags(answer.Message)|dns.RcodeRefused)
		return zone.Complete
	}
	if served.IsExpired || served.IsSecondary() && work.hasExpired != nil && work.hasExpired(served.ID) {
		r.err = catalog.ErrZoneExpired
		return zone.Complete
	}
	work.query = zone.Query{
		Name: r.name, Type: r.recordType, Apex: served.Layout.Apex, Route: r.route.Route, SOA: served.SOA, SizeLimit: r.sizeLimit,
		Now: work.now.getSeconds(), Chain: served.Layout.Chain, IsDNSSECOK: r.isDNSSECOK, StripeKey: r.stripeHash,
		Templates: r.getTemplates(),
	}
	answer.Message, status = work.answerer.Answer(answer.Message, &work.query, (*stripeSource)(r))
	answer.Source, answer.IsUnproven = served.Layout.Apex, status == zone.Unproven
	if own := &r.stripes[0]; len(own.value) > 0 && (!r.route.IsSplitPoint() || zone.Exists(own.value, true, false)) {
		answer.Source, answer.Exists = r.route.Stripe, true
		if dnswire.GetFlags(answer.Message).Rcode() != dns.RcodeNameError && !r.isFromParent && own.location == mirror.Primary {
			answer.Version = dnswire.Version{Catalog: uint64(r.route.Version), Index: r.route.MakeVersionIndex(own.version)}
		}
	}
	if matched := work.answerer.GetMatchedName(); matched != nil {
		answer.Source = matched
	}
	return status
}

// predictSource returns the Answer.Source and the RCODE of the usual answers.
func (r *resolution) predictSource() (source []byte, rcode int) {
	if len(r.stripes[0].value) > 0 {
		return r.route.Stripe, dns.RcodeSuccess
	}
	return r.route.Zone.Layout.Apex, dns.RcodeNameError
}

// stripeSource is a resolution as a zone.Source.
type stripeSource resolution

func (s *stripeSource) Route(name []byte) (zone.Route, bool) {
	route := s.state.RouteThrough(name, s.work.splitRecords)
	s.isPending = s.isPending || route.IsPending
	served := s.route.Zone
	if route.Zone != served {
		return served.Layout.RouteThrough(name, &zone.SplitRecords{Cache: s.work.splitRecords, Zone: served.ID}), false
	}
	if s.hasAbsence && s.omitsSecondAbsence && (*resolution)(s).isSecondAbsent(&route.Route) {
		return zone.Route{}, false
	}
	s.reachesApex = s.reachesApex || len(name) == len(served.Layout.Apex)
	return route.Route, true
}

func (s *stripeSource) GetStripe(name []byte, need zone.Need) (value []byte, isRead bool) {
	r, read := (*resolution)(s), &s.stripes[0]
	switch {
	case need == zone.Proof:
		return r.getPage(name)
	case need > zone.Proof:
		return r.getSharedValue(name, need)
	case string(name) != string(r.route.Stripe):
		read = r.getOrAddStripe(r.state.MakeKey(r.route.Zone.ID, name))
	}
	isRead = read.await(need)
	if need == zone.Required && len(r.stripes) > 1 && isRead && len(read.value) == 0 {
		r.noteAbsent(read, name)
	}
	// An absent optional stripe adds nothing to the answer.
	read.isUsed = read.isUsed || need == zone.Required || len(read.value) > 0
	return read.value, isRead
}
