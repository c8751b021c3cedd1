package ratelimit

import "math"

// Window is the size of a congestion window, which limits the work in flight. Its owner measures the delay of that work, and
// chooses the steps. It is not safe for concurrent use.
type Window struct{ Size, MinSize, MaxSize float64 }

// IsUsed reports whether usedSize fills at least half of the window. A window that is not used must not grow, because nothing
// shows that the receiver can carry it.
func (w *Window) IsUsed(usedSize float64) bool { return 2*usedSize >= math.Floor(w.Size) }

// Resize adds change, which may be negative, within the bounds.
func (w *Window) Resize(change float64) { w.Size = min(max(w.Size+change, w.MinSize), w.MaxSize) }
