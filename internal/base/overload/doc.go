// Package overload holds the one measure of how short of capacity a process is: the time for which lookups wait in a queue.
//
// The DNS workers and the members' read service record their delays in a Meter, and background work reads it.
//
// # Background work
//
// Background work slows down while lookups wait for a processor, on its own server or on those that it reads from. Its lowest rates are:
//
//   - Rebuilds and catch-ups: 5% of one core of each source. An evacuation is exempt, because it must outpace an attack.
//   - A scan of a zone for an export, a full transfer, a backup or the key maintainer: 100,000 stored values a second.
//   - An import, or the signing of a zone: 20,000 values a second for each server, and 10,000 signatures a second.
//   - The renewal of a zone's signatures: 1,000 values a second on each server, and no limit once the renewal is late.
package overload
