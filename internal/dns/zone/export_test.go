package zone

// GetGlueScanSize returns the stripe bytes that the last Answer scanned for glue.
func (a *Answerer) GetGlueScanSize() int { return a.glue.scannedSize }
