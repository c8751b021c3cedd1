// Package nsec defines the NSEC or NSEC3 chain of a signed zone, and the pages that index it. It searches, builds and edits
// pages, and performs no I/O. Package zone converts between its entries and the records of stripes.
package nsec
