package datadir

import (
	"errors"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/level"
)

// BeginCreation marks the directory as unfinished, and clears what an earlier attempt has left.
func (d *Directory) BeginCreation() error {
	if _, err := d.disk.Stat(d.Path(UnfinishedFile)); err != nil && d.Has(IdentityFile) { // only a mark that is surely there lets data be erased
		return errors.New("it already holds data; serve it as it is, or give an empty directory")
	}
	if err := d.disk.ReplaceFile(d.Path(UnfinishedFile), nil); err != nil {
		return err
	}
	if err := errors.Join(d.disk.RemoveAll(d.Path(LogDir)), d.disk.RemoveAll(d.Path(DataDir))); err != nil {
		return err
	}
	// What was seen of an earlier cluster would accuse the founders of this one.
	for _, name := range []string{WitnessFile, SteadyFile, ExtentFile, BarFile, descriptionFile} {
		if err := d.disk.RemoveAll(d.Path(name)); err != nil {
			return err
		}
	}
	return nil
}

// AssumeNew follows OpenSeal in a directory that is being created.
func (d *Directory) AssumeNew() {
	d.level.Store(uint32(level.Newest))  // the identity will say so, and until then no program serves the directory
	d.RecordSteady(guard.SteadyRecord{}) // or that of an earlier cluster would be recalled
}

// EndCreation makes the directory, which has so many replicas, one that can be served.
func (d *Directory) EndCreation(founding cluster.Founding, replicas int) error {
	if err := d.SetExtent(firstExtent(d.options, replicas)); err != nil {
		return err
	}
	id := d.options.identity()
	id.Founding, id.Format = founding, FormatAt(level.Newest)
	if err := d.recordIdentity(id); err != nil {
		return err
	}
	return d.RemoveMarker(UnfinishedFile)
}
