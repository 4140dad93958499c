package rondo

import (
	"errors"
	"reflect"
	"testing"

	"github.com/gocql/gocql"
)

func describeMarkers(types ...gocql.Type) *gocql.QueryInfo {
	info := &gocql.QueryInfo{}
	for _, markerType := range types {
		info.Args = append(info.Args, gocql.ColumnInfo{TypeInfo: gocql.NewNativeType(4, markerType, "")})
	}
	return info
}

func TestEncodingKeepsNullEmptyUnsetAndNamedValues(t *testing.T) {
	blob := []byte{7}
	values := createBoundValues(nil, []any{nil, []byte{}, gocql.UnsetValue, gocql.NamedValue("name", &blob)})

	actual, err := values.bindCopy(describeMarkers(gocql.TypeBlob, gocql.TypeBlob, gocql.TypeBlob, gocql.TypeBlob), nil)
	blob[0]++

	expected := []any{encodedValue(nil), encodedValue{}, gocql.UnsetValue, gocql.NamedValue("name", encodedValue{7})}
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("expected %#v, got %#v and %v", expected, actual, err)
	}
}

func TestValuesTakeAnotherTypeOnlyIfNoCopyMayHaveRun(t *testing.T) {
	values := createBoundValues(nil, []any{1})
	for _, markerType := range []gocql.Type{gocql.TypeTinyInt, gocql.TypeSmallInt} {
		if _, err := values.bindCopy(describeMarkers(markerType), func() bool { return false }); err != nil {
			t.Fatal(err)
		}
	}

	if _, err := values.bindCopy(describeMarkers(gocql.TypeInt), func() bool { return true }); !errors.Is(err, errTypeChanged) {
		t.Fatalf("expected errTypeChanged, got %v", err)
	}
	if actual, _ := values.bindIdentification(describeMarkers(gocql.TypeInt)); !reflect.DeepEqual(actual, []any{encodedValue{0, 1}}) {
		t.Fatalf("expected the bytes of the smallint, got %v", actual)
	}
}
