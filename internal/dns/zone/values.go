package zone

// ReadFunc returns the current value of each stripe or page; an empty one if it does not exist.
type ReadFunc func(names [][]byte) (values [][]byte, err error)

// ValueSet holds the stripes and pages that a computation has read, and collects those that it lacks.
// Running the computation again after each batch of reads keeps it free of I/O, and its reads parallel.
type ValueSet struct {
	read    ReadFunc
	values  map[string][]byte
	missing map[string]bool
	// missingNames lists the keys of missing in the order of the requests.
	missingNames [][]byte
}

// NewValueSet returns an empty set.
func NewValueSet(read ReadFunc) *ValueSet {
	return &ValueSet{read: read, values: map[string][]byte{}, missing: map[string]bool{}}
}

// Get returns a value that has been read. Otherwise it notes the name.
func (s *ValueSet) Get(name []byte) (value []byte, isRead bool) {
	if value, isRead = s.values[string(name)]; !isRead && !s.missing[string(name)] {
		s.missing[string(name)], s.missingNames = true, append(s.missingNames, []byte(string(name)))
	}
	return value, isRead
}

// RunUntilComplete runs compute until it gets every value that it asks for, and returns the error of that run.
func (s *ValueSet) RunUntilComplete(compute func() error) error {
	for {
		if err := compute(); len(s.missingNames) == 0 {
			return err
		}
		values, err := s.read(s.missingNames)
		if err != nil {
			return err
		}
		for index, name := range s.missingNames {
			s.values[string(name)] = values[index]
		}
		clear(s.missing)
		s.missingNames = nil
	}
}

// ValueChange is a change of the stripe or page that has Name. An absent value is empty.
type ValueChange struct{ Name, Old, New []byte }
