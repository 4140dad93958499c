package rondo

import "reflect"

// locateField returns the address of an unexported field of a struct of gocql, which has no accessor for it.
func locateField[T any](structPointer any, name string) *T {
	field := reflect.ValueOf(structPointer).Elem().FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}
