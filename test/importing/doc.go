// Package importing tests `holdfast import` between real processes. The source is the redis-server on the
// path, or the program that HOLDFAST_REDIS names.
package importing
