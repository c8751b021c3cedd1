// Package zone defines how DNS records are stored in stripes, answers queries from stripes, and
// evaluates RFC 2136 updates on them. It performs no I/O and reads no clock.
//
// The apex is a split point, and so is each name whose subtree has outgrown one stripe.
// Each child of a split point is a stripe that holds that name and its whole subtree. The split point's own stripe
// holds its records and its "*" subtree. Package nsec defines the chain of a signed zone.
//
// A name is a []byte in uncompressed wire format. It is valid and in lower case unless a comment
// says otherwise. Names inside record data keep their letter case.
package zone
