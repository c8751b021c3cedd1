package world

// TakeMemorySnapshot sets the running process aside with a copy of its disk, and continues with a new process. resume
// discards that one with its writes, and lets the first go on.
func (s *Server) TakeMemorySnapshot() (resume func()) {
	s.process.Pause()
	saved := *s
	saved.Disk, saved.stored = s.Disk.Clone(), nil
	s.process, s.host, s.inbox, s.idleTask = s.world.NewProcess(), nil, nil, nil
	s.process.Kill()
	s.Disk.Crash(s.Disk.GetUnsyncedCount())
	s.Start()
	return func() {
		s.Crash()
		*s = saved
		s.wasRestored = true
		s.process.Resume()
	}
}
