//go:build !goexperiment.jsonv2

// Encodes by a type's plan, for Marshal and for an Encoder alike.

package json

import (
	"reflect"
	"slices"
	"strconv"
	"strings"
	"unsafe"
)

// Beyond so many pointers the package takes over, and looks for cycles.
const maxPlannedDepth = 100

// Its methods append to `out`, which is what has yet to be written to the state's buffer.
type planWriter struct {
	*encodeState
	options encOpts
}

func (e *encodeState) reflectValue(value reflect.Value, options encOpts) {
	if !value.IsValid() || !value.CanInterface() || value.CanAddr() || options.quoted {
		e.stdreflectValue(value, options)
		return
	}
	writer := planWriter{e, options}
	e.Write(writer.appendAny(e.AvailableBuffer(), value.Interface()))
}

func (writer *planWriter) appendAny(out []byte, value any) []byte {
	if value == nil {
		return append(out, "null"...)
	}
	// An interface holds the address of its value, unless that is a single pointer itself.
	how, data := planOf(value), headerOf(value).data
	switch kind := how.writes; {
	case writer.ptrLevel > maxPlannedDepth:
	case kind == reflect.Pointer || kind == reflect.Map && how.hasPlainValues():
		return writer.appendReferenced(out, how, data)
	case kind >= reflect.Bool && kind <= reflect.Uint64, kind == reflect.String, kind == reflect.Slice,
		kind == reflect.Struct && how.size != unsafe.Sizeof(data):
		return writer.appendValue(out, how, data, false)
	}
	return writer.appendByPackage(out, reflect.ValueOf(value))
}

func (writer *planWriter) appendByPackage(out []byte, value reflect.Value) []byte {
	writer.Write(out)
	writer.stdreflectValue(value, writer.options)
	return writer.AvailableBuffer()
}

// The methods of a pointer count only for a value that is addressable.
func (writer *planWriter) appendValue(out []byte, how *plan, place unsafe.Pointer, isAddressable bool) []byte {
	switch how.writes {
	case reflect.String:
		return writer.appendText(out, *(*string)(place))
	case reflect.Int, reflect.Int64:
		return strconv.AppendInt(out, *(*int64)(place), 10)
	case reflect.Int32:
		return strconv.AppendInt(out, int64(*(*int32)(place)), 10)
	case reflect.Uint, reflect.Uint64:
		return strconv.AppendUint(out, *(*uint64)(place), 10)
	case reflect.Uint32:
		return strconv.AppendUint(out, uint64(*(*uint32)(place)), 10)
	case reflect.Bool:
		return strconv.AppendBool(out, *(*bool)(place))
	case reflect.Interface:
		return writer.appendAny(out, *(*any)(place))
	case reflect.Struct:
		return writer.appendStruct(out, how.members, place, isAddressable)
	case reflect.Pointer, reflect.Map:
		if writer.ptrLevel <= maxPlannedDepth && (how.writes == reflect.Pointer || how.hasPlainValues()) {
			return writer.appendReferenced(out, how, *(*unsafe.Pointer)(place))
		}
	case reflect.Slice:
		if writer.ptrLevel <= maxPlannedDepth {
			return writer.appendSlice(out, how.element, *(*sliceHeader)(place))
		}
	}
	value := how.valueAt(place)
	if !isAddressable {
		value = value.Convert(how.typ) // That makes a copy.
	}
	return writer.appendByPackage(out, value)
}

// Of a map.
func (how *plan) hasPlainValues() bool {
	return how.element.writes == reflect.Interface || how.element.writes == reflect.String
}

// `reference` is a pointer, or a map that has plain values.
func (writer *planWriter) appendReferenced(out []byte, how *plan, reference unsafe.Pointer) []byte {
	if reference == nil {
		return append(out, "null"...)
	}
	writer.ptrLevel++
	if how.writes == reflect.Pointer {
		out = writer.appendValue(out, how.element, reference, true)
	} else {
		out = writer.appendMap(out, how, reference)
	}
	writer.ptrLevel--
	return out
}

func (writer *planWriter) appendMap(out []byte, how *plan, reference unsafe.Pointer) []byte {
	ofAny, ofText := *(*map[string]any)(unsafe.Pointer(&reference)), *(*map[string]string)(unsafe.Pointer(&reference))
	hasText := how.element.writes == reflect.String
	names := make([]string, 0, 16)
	if hasText {
		for name := range ofText {
			names = append(names, name)
		}
	} else {
		for name := range ofAny {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, strings.Compare)
	out = append(out, '{')
	for i, name := range names {
		if i > 0 {
			out = append(out, ',')
		}
		if out = append(writer.appendText(out, name), ':'); hasText {
			out = writer.appendText(out, ofText[name])
		} else {
			out = writer.appendAny(out, ofAny[name])
		}
	}
	return append(out, '}')
}

func (writer *planWriter) appendSlice(out []byte, element *plan, slice sliceHeader) []byte {
	if slice.data == nil {
		return append(out, "null"...)
	}
	writer.ptrLevel++
	out = append(out, '[')
	for i := 0; i < slice.length; i++ {
		if i > 0 {
			out = append(out, ',')
		}
		out = writer.appendValue(out, element, unsafe.Add(slice.data, uintptr(i)*element.size), true)
	}
	writer.ptrLevel--
	return append(out, ']')
}

func (writer *planWriter) appendStruct(out []byte, members []member, place unsafe.Pointer, isAddressable bool) []byte {
	before := byte('{')
	for i := range members {
		one := &members[i]
		own := unsafe.Add(place, one.offset)
		if one.omitEmpty && one.plan.isEmpty(own) {
			continue
		}
		out = writer.appendValue(append(append(out, before), one.nameNonEsc...), one.plan, own, isAddressable)
		before = ','
	}
	if before == '{' {
		out = append(out, '{')
	}
	return append(out, '}')
}

func (how *plan) isEmpty(place unsafe.Pointer) bool {
	switch how.writes {
	case reflect.Pointer, reflect.Interface, reflect.Int, reflect.Int64, reflect.Uint, reflect.Uint64:
		return *(*uint64)(place) == 0
	case reflect.String, reflect.Slice:
		return len(*(*string)(place)) == 0
	case reflect.Bool:
		return !*(*bool)(place)
	}
	return isEmptyValue(how.valueAt(place))
}

func (writer *planWriter) appendText(out []byte, text string) []byte {
	if needsNoEscape(text) {
		return append(append(append(out, '"'), text...), '"')
	}
	return appendString(out, text, writer.options.escapeHTML)
}

// Whether it is ASCII that stands for itself in JSON and in HTML.
func needsNoEscape(text string) bool {
	const ones = 0x0101010101010101
	at := 0
	for ; at+8 <= len(text); at += 8 {
		word := *(*uint64)(unsafe.Add(unsafe.Pointer(unsafe.StringData(text)), at))
		// Subtracting borrows from a byte's top bit if it is too small. `"` and `&` differ in one bit, as do `<` and `>`.
		marks := word | (word - ' '*ones) | ((word ^ '\\'*ones) - ones) |
			(((word | 4*ones) ^ '&'*ones) - ones) | (((word | 2*ones) ^ '>'*ones) - ones)
		if marks&(0x80*ones) != 0 {
			return false
		}
	}
	for ; at < len(text); at++ {
		if text[at] >= 0x80 || !htmlSafeSet[text[at]] {
			return false
		}
	}
	return true
}
