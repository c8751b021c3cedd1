package zone

// maxGlueScanSize is the number of stripe bytes that one answer scans for glue before it indexes the stripes. A scan for
// each name server would take time in proportion to their number times the size of the stripe.
const maxGlueScanSize = 64 << 10

// glueIndex finds the records of the name servers of one answer. The zero value is ready to use.
type glueIndex struct {
	// scannedSize counts the stripe bytes that were passed over.
	scannedSize int
	// nodes holds the encoded RRsets by the name of their stripe, and then by their owner's labels.
	nodes map[string]map[string][]byte
}

// findGlueNode returns the encoded RRsets of server, which is at or below the name of stripe.
func (a *Answerer) findGlueNode(stripe *stripeView, server []byte) []byte {
	index, labels := &a.glue, stripe.getLabels(server)
	if len(stripe.rrsets) == 0 {
		return nil
	}
	if nodes, isIndexed := index.nodes[string(stripe.name)]; isIndexed {
		return nodes[string(labels)]
	}
	if index.scannedSize += len(stripe.rrsets); index.scannedSize <= maxGlueScanSize {
		return a.matchName(stripe, labels).node
	}
	nodes, isMalformed := stripe.indexNodes()
	if a.checkFormat(isMalformed); index.nodes == nil {
		index.nodes = make(map[string]map[string][]byte)
	}
	index.nodes[string(stripe.name)] = nodes
	return nodes[string(labels)]
}

// indexNodes returns the encoded RRsets of each owner, by its labels.
func (v *stripeView) indexNodes() (nodes map[string][]byte, isMalformed bool) {
	nodes = make(map[string][]byte)
	reader := newRRsetReader(v.rrsets)
	for rest := reader.GetRest(); reader.next(); rest = reader.GetRest() {
		// The RRsets of one owner are adjacent.
		start := len(v.rrsets) - len(rest) - len(nodes[string(reader.owner)])
		nodes[string(reader.owner)] = v.rrsets[start : len(v.rrsets)-len(reader.GetRest())]
	}
	return nodes, reader.IsInvalid()
}
