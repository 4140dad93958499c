package rondo

import (
	"errors"
	"reflect"
	"sync"

	"github.com/gocql/gocql"
)

var (
	errNotSent     = errors.New("rondo: the values of the write were never sent")
	errTypeChanged = errors.New("rondo: the type of a bound column has changed during the write")

	namedValueType = reflect.TypeOf(gocql.NamedValue("", nil))
)

type bindFunc = func(*gocql.QueryInfo) ([]any, error)

// boundValues encodes the values of one statement once, so that all copies of a write and its transaction ID have the same bytes.
type boundValues struct {
	mutex sync.Mutex
	// source is nil once the application may reuse its variables.
	source  bindFunc
	columns []gocql.ColumnInfo
	encoded []any
}

// createBoundValues takes the values from binding, or from values if binding is nil.
func createBoundValues(binding bindFunc, values []any) *boundValues {
	if binding == nil {
		binding = func(*gocql.QueryInfo) ([]any, error) { return values, nil }
	}
	return &boundValues{source: binding}
}

// bindCopy returns the values for a copy that can run. With other bytes, it would not find the outcome of an earlier one.
func (values *boundValues) bindCopy(info *gocql.QueryInfo, mayHaveRun func() bool) ([]any, error) {
	values.mutex.Lock()
	defer values.mutex.Unlock()
	if values.encoded != nil && reflect.DeepEqual(values.columns, info.Args) {
		return values.encoded, nil
	}
	if values.encoded != nil && mayHaveRun() {
		return nil, errTypeChanged
	}
	if values.source == nil {
		return nil, errNotSent
	}
	sourceValues, err := values.source(info)
	if err != nil || len(sourceValues) != len(info.Args) {
		// gocql reports the wrong count.
		return sourceValues, err
	}
	encoded := make([]any, len(sourceValues))
	for index, value := range sourceValues {
		if encoded[index], err = encodeValue(info.Args[index].TypeInfo, value); err != nil {
			return nil, err
		}
	}
	values.columns, values.encoded = info.Args, encoded
	return encoded, nil
}

// bindIdentification returns the bytes that were sent, whatever the types of their columns are now.
func (values *boundValues) bindIdentification(*gocql.QueryInfo) ([]any, error) {
	values.mutex.Lock()
	defer values.mutex.Unlock()
	if values.encoded == nil {
		return nil, errNotSent
	}
	return values.encoded, nil
}

func (values *boundValues) releaseSource() {
	values.mutex.Lock()
	defer values.mutex.Unlock()
	values.source = nil
}

type encodedValue []byte

func (value encodedValue) MarshalCQL(gocql.TypeInfo) ([]byte, error) {
	return value, nil
}

func encodeValue(typeInfo gocql.TypeInfo, value any) (any, error) {
	if value == gocql.UnsetValue {
		return value, nil
	}
	if reflect.TypeOf(value) == namedValueType {
		encoded, err := encodeValue(typeInfo, *locateField[any](value, "value"))
		return gocql.NamedValue(*locateField[string](value, "name"), encoded), err
	}
	bytes, err := gocql.Marshal(typeInfo, value)
	// A blob is the application's own slice. Its copy must be nil only for null.
	return encodedValue(append(bytes[:0:0], bytes...)), err
}
