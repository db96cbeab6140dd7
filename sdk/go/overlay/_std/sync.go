package sync

// The SDK must know if a mutex is held across a wait: no upgrade may then overlap.
var (
	held          int
	onAllReleased func()
)

// TercetWatch is a method so that the SDK also builds without it.
func (*Mutex) TercetWatch(allReleased func()) *int {
	onAllReleased = allReleased
	return &held
}

func countIf(isLocked bool) bool {
	if isLocked {
		held++
	}
	return isLocked
}

func uncount() {
	if held--; held == 0 && onAllReleased != nil {
		onAllReleased()
	}
}

func (m *Mutex) Lock()             { m.stdLock(); held++ }
func (m *Mutex) TryLock() bool     { return countIf(m.stdTryLock()) }
func (m *Mutex) Unlock()           { m.stdUnlock(); uncount() }
func (rw *RWMutex) RLock()         { rw.stdRLock(); held++ }
func (rw *RWMutex) TryRLock() bool { return countIf(rw.stdTryRLock()) }
func (rw *RWMutex) RUnlock()       { rw.stdRUnlock(); uncount() }
