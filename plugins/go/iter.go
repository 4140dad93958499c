package rondo

import "github.com/gocql/gocql"

// Iter has the methods of gocql.Iter, and also reports the errors of the plug-in.
type Iter struct {
	*gocql.Iter
	// err is that of a write without a result.
	err error
	// convertScanError is nil unless the rows are the result of a write.
	convertScanError func(error) error
}

// Close is like gocql.Iter.Close.
func (iter *Iter) Close() error {
	return iter.convertError(iter.Iter.Close())
}

// SliceMap is like gocql.Iter.SliceMap.
func (iter *Iter) SliceMap() ([]map[string]any, error) {
	rows, err := iter.Iter.SliceMap()
	return rows, iter.convertError(err)
}

// RowData is like gocql.Iter.RowData.
func (iter *Iter) RowData() (gocql.RowData, error) {
	rowData, err := iter.Iter.RowData()
	return rowData, iter.convertError(err)
}

// Scanner is like gocql.Iter.Scanner.
func (iter *Iter) Scanner() gocql.Scanner {
	return scanner{iter.Iter.Scanner(), iter}
}

func (iter *Iter) convertError(err error) error {
	if iter.err != nil {
		return iter.err
	}
	if iter.convertScanError != nil {
		return iter.convertScanError(err)
	}
	return err
}

type scanner struct {
	gocql.Scanner
	iter *Iter
}

func (scanner scanner) Scan(dest ...any) error {
	return scanner.iter.convertError(scanner.Scanner.Scan(dest...))
}

func (scanner scanner) Err() error {
	return scanner.iter.convertError(scanner.Scanner.Err())
}
