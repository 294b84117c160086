package cli

import (
	"fmt"
	"regexp"

	"github.com/alecthomas/kong"

	"github.com/tarrow/holdfast/internal/admin/files"
)

// checkDirectories refuses an empty path for a directory that a command needs. It is usually a variable that was not set, and would mean the current one.
func checkDirectories(parsed *kong.Context) error {
	for _, flag := range parsed.Flags() {
		isNeeded := flag.Required || flag.HasDefault || flag.Set && len(flag.And) > 0
		if flag.PlaceHolder == "DIR" && isNeeded && parsed.FlagValue(flag) == "" {
			return fmt.Errorf("--%s is empty; give a directory, or . for the current one", flag.Name)
		}
	}
	return nil
}

// remotePrefix matches the start of s3://bucket/path, and of host:/path.
var remotePrefix = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.@_-]*:/+`)

// refuseURLs checks every flag that takes a path. The system would take s3://bucket for a local directory named "s3:".
// Those with the tag "url" go through package files.
func refuseURLs(parsed *kong.Context) error {
	for _, flag := range parsed.Flags() {
		if flag.PlaceHolder != "DIR" && flag.PlaceHolder != "FILE" {
			continue
		}
		paths, _ := parsed.FlagValue(flag).([]string)
		if path, single := parsed.FlagValue(flag).(string); single {
			paths = []string{path}
		}
		for _, path := range paths {
			if err := files.CheckURL(path); err != nil && flag.Tag.Has("url") {
				return fmt.Errorf("--%s: %w", flag.Name, err)
			}
			if prefix := remotePrefix.FindString(path); prefix != "" && flag.Tag.Has("url") && !files.IsRemote(path) {
				return fmt.Errorf("--%s takes a path on this machine or an s3:// URL, and not %s...; if a local name really begins so, put ./ before it", flag.Name, prefix)
			} else if prefix != "" && !flag.Tag.Has("url") { // the rest is not shown, as it may hold a password
				return fmt.Errorf("--%s takes a path on this machine, and no URL such as %s...; if a local name really begins so, put ./ before it", flag.Name, prefix)
			}
		}
	}
	return nil
}
