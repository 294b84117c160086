package storage

// LacksRoomForMigrationBatches becomes true well before Full does, so that slots which are moving in give way before clients' writes do.
func (s *Store) LacksRoomForMigrationBatches() bool { return s.disk.space.below(2 * stopWrites) }
