package storage

// LacksRoomForParcels becomes true well before Full does, so that slots which are moving in give way before clients' writes do.
func (s *Store) LacksRoomForParcels() bool { return s.disk.space.below(2 * stopWrites) }
