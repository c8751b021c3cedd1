package zonefile

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// maxCachedAncestors bounds the set with which a worker avoids repeating the ancestors that many names share.
const maxCachedAncestors = 4096

// ChainName is a name with authoritative records, or a zone cut.
type ChainName struct {
	Name []byte
	// Types must be in the bitmap of the name's chain record.
	Types []uint16
	// IsInsecureDelegation lets NSEC3 opt-out omit the name, and the empty non-terminals that lead to no other kind of name.
	IsInsecureDelegation bool
}

// chainRule is a condition on the chain record of one key. A spool holds it under that key, followed by a name and 2-byte types.
type chainRule byte

const (
	// ruleRequired needs a record.
	ruleRequired chainRule = iota
	// ruleOptional needs a record, a covering record with opt-out, or a parent without a record. Only the "next closer" name
	// must be covered with opt-out (RFC 5155, section 7.1).
	ruleOptional
	// ruleAbsentParent is the last alternative of ruleOptional. Its key is that of the name's parent.
	ruleAbsentParent
)

// chainChecker joins the names of a zone with its chain records, one bucket of chain keys at a time.
type chainChecker struct {
	*Zone
	// links holds the data of the chain records, and names and parents hold rules.
	links, names, parents *spool
}

// CheckChainNames returns an *Error that wraps ErrInvalidChain if the chain of a signed zone denies a name or a type that listNames
// yields for a stripe, or an empty non-terminal above such a name. listNames runs concurrently.
func (z *Zone) CheckChainNames(ctx context.Context, listNames func(*zone.Stripe) iter.Seq[ChainName]) error {
	c := chainChecker{Zone: z}
	for _, field := range []**spool{&c.links, &c.names, &c.parents} {
		*field = z.stripes.newSibling()
		defer (*field).close()
	}
	isAllOptOut, err := c.collectLinks(ctx)
	if err == nil {
		err = c.collectNames(ctx, listNames, isAllOptOut)
	}
	if err == nil {
		err = c.checkRules(ctx, c.names)
	}
	if err == nil {
		err = c.checkRules(ctx, c.parents)
	}
	return err
}

// getBucketIndex keeps the order of hashes. That of NSEC keys is not needed, because only opt-out depends on the covering record.
func (c *chainChecker) getBucketIndex(key []byte) int {
	return getBucketIndex(key, c.Layout.Chain.IsHashed)
}

// stripeMapper passes the keys and values that it derives from a stripe to emit, which copies them.
type stripeMapper func(stripe *zone.Stripe, emit func(key, value []byte))

// mapStripes fills output from all stripes. Each worker calls newMapper once.
func (c *chainChecker) mapStripes(ctx context.Context, output *spool, newMapper func() stripeMapper) error {
	return c.ShareValues(ctx, runtime.GOMAXPROCS(0), func(values Values) (err error) {
		var encoded []byte
		var decoder zone.Decoder
		writer, mapStripe := spoolWriter{spool: output}, newMapper()
		emit := func(key, value []byte) {
			encoded = appendValue(encoded[:0], key, value)
			err = cmp.Or(err, writer.add(ctx, c.getBucketIndex(key), encoded))
		}
		for _, value := range values {
			decoder.Reset()
			var stripe zone.Stripe
			if stripe, err = decoder.Decode(value, c.Layout.Apex); err == nil {
				mapStripe(&stripe, emit)
			}
			if err != nil {
				return err
			}
		}
		return writer.flush(ctx)
	})
}

func (c *chainChecker) collectLinks(ctx context.Context) (isAllOptOut bool, _ error) {
	var lacksOptOut atomic.Bool
	chain := c.Layout.Chain
	err := c.mapStripes(ctx, c.links, func() stripeMapper {
		return func(stripe *zone.Stripe, emit func(key, value []byte)) {
			for _, entry := range zone.AppendChainEntries(nil, chain, stripe.Records, c.Layout.Apex) {
				link, _ := chain.GetLink(entry)
				if emit(entry.Key, chain.AppendLink(nil, link)); !link.IsOptOut {
					lacksOptOut.Store(true)
				}
			}
		}
	})
	return !lacksOptOut.Load(), err
}

// collectNames leaves out ruleOptional if isAllOptOut is set, because that rule then always holds.
func (c *chainChecker) collectNames(ctx context.Context, listNames func(*zone.Stripe) iter.Seq[ChainName], isAllOptOut bool) error {
	chain, apex := c.Layout.Chain, c.Layout.Apex
	return c.mapStripes(ctx, c.names, func() stripeMapper {
		ancestorRules := map[string]chainRule{}
		return func(stripe *zone.Stripe, emit func(key, value []byte)) {
			for current := range listNames(stripe) {
				rule := ruleRequired
				if current.IsInsecureDelegation && chain.IsHashed {
					if rule = ruleOptional; isAllOptOut {
						continue
					}
				}
				emit(chain.AppendKey(nil, current.Name, apex), encodeRule(rule, current.Name, current.Types))
				for name := zone.TrimLabel(current.Name); chain.IsHashed && len(name) > len(apex); name = zone.TrimLabel(name) {
					if emitted, isCached := ancestorRules[string(name)]; isCached && (emitted == rule || emitted == ruleRequired) {
						break
					}
					if len(ancestorRules) == maxCachedAncestors {
						clear(ancestorRules)
					}
					ancestorRules[string(name)] = rule
					emit(chain.AppendKey(nil, name, apex), encodeRule(rule, name, nil))
				}
			}
		}
	})
}

func encodeRule(rule chainRule, name []byte, types []uint16) []byte {
	encoded := append([]byte{byte(rule)}, name...)
	for _, recordType := range types {
		encoded = binary.BigEndian.AppendUint16(encoded, recordType)
	}
	return encoded
}

type keyedLink struct {
	key []byte
	nsec.Link
}

// readLinks returns the chain records of a bucket in ascending order of key.
func (c *chainChecker) readLinks(bucketIndex int) (links []keyedLink, _ error) {
	buffer, err := c.links.readBucket(nil, bucketIndex)
	for len(buffer) > 0 && err == nil {
		key, data, size := parseValue(buffer)
		link, _ := c.Layout.Chain.ParseLink(data)
		links, buffer = append(links, keyedLink{key, link}), buffer[size:]
	}
	slices.SortFunc(links, func(a, b keyedLink) int { return bytes.Compare(a.key, b.key) })
	return links, err
}

// checkRules reads rules one block at a time, because a bucket may hold many for one key.
func (c *chainChecker) checkRules(ctx context.Context, rules *spool) error {
	return runParallel(ctx, runtime.GOMAXPROCS(0), bucketCount, func(bucketIndexes iter.Seq[int]) error {
		var block []byte
		for bucketIndex := range bucketIndexes {
			if rules.buckets[bucketIndex].size == 0 {
				continue
			}
			links, err := c.readLinks(bucketIndex)
			bucket := linkBucket{chainChecker: c, index: bucketIndex, sorted: links}
			for blockIndex := 0; blockIndex < rules.countBlocks(bucketIndex) && err == nil; blockIndex++ {
				block, err = rules.readBlock(block[:0], bucketIndex, blockIndex)
				for rest := block; len(rest) > 0 && err == nil; {
					key, encodedRule, size := parseValue(rest)
					err, rest = bucket.checkRule(key, encodedRule), rest[size:]
				}
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// linkBucket holds the chain records of one bucket.
type linkBucket struct {
	*chainChecker
	index  int
	sorted []keyedLink
	// predecessor is nil until findCover has read the last record before the bucket.
	predecessor *keyedLink
}

// findCover returns the NSEC3 record that covers a key whose insertion index in b.sorted is linkIndex.
func (b *linkBucket) findCover(linkIndex int) (*keyedLink, error) {
	if linkIndex > 0 {
		return &b.sorted[linkIndex-1], nil
	}
	// The search wraps around, and ends because buildPages has rejected an empty chain.
	for index := b.index; b.predecessor == nil; {
		index = (index + bucketCount - 1) % bucketCount
		if links, err := b.readLinks(index); err != nil {
			return nil, err
		} else if len(links) > 0 {
			b.predecessor = &links[len(links)-1]
		}
	}
	return b.predecessor, nil
}

func (b *linkBucket) checkRule(key, encodedRule []byte) error {
	chain, nameEnd := b.Layout.Chain, 1+zone.MeasureName(encodedRule[1:])
	rule, name, types := chainRule(encodedRule[0]), encodedRule[1:nameEnd], encodedRule[nameEnd:]
	linkIndex, hasRecord := slices.BinarySearchFunc(b.sorted, key, func(link keyedLink, key []byte) int { return bytes.Compare(link.key, key) })
	switch {
	case rule == ruleRequired && !hasRecord || rule == ruleAbsentParent && hasRecord:
		return &Error{Err: fmt.Errorf("%w: the %s chain lacks the name %s", ErrInvalidChain, dns.Type(chain.GetType()), zone.FormatName(name))}
	case rule == ruleOptional && !hasRecord:
		if cover, err := b.findCover(linkIndex); err != nil || cover.IsOptOut {
			return err
		}
		parentKey := chain.AppendKey(nil, zone.TrimLabel(name), b.Layout.Apex)
		return b.parents.append(b.getBucketIndex(parentKey), appendValue(nil, parentKey, encodeRule(ruleAbsentParent, name, nil)))
	}
	for ; len(types) > 0; types = types[2:] {
		if recordType := binary.BigEndian.Uint16(types); !b.sorted[linkIndex].HasType(recordType) {
			return &Error{Err: fmt.Errorf("%w: the %s record for %s lacks the type %s",
				ErrInvalidChain, dns.Type(chain.GetType()), zone.FormatName(name), dns.Type(recordType))}
		}
	}
	return nil
}
