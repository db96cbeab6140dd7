//go:build !goexperiment.jsonv2

// Decodes from the tokens that the host has listed. It never starts again: a value that it leaves to
// the package is decoded where it stands in the text. So each UnmarshalJSON is called once, and
// errors have their usual offsets and fields.

package json

import (
	"io"
	"math"
	"reflect"
	"sync"
	"unsafe"
)

// sdk/tercet_json.h describes all of these.
type token struct {
	kind, next, start, size uint32
	value                   uint64
}

const (
	kindNull = iota
	kindFalse
	kindTrue
	kindInteger
	kindNumber
	kindASCII
	kindString
	kindArray
	kindObject
)

const (
	tokenSize  = int(unsafe.Sizeof(token{}))
	maxScanned = 256 << 10
	maxDepth   = 128
)

//go:wasmimport tercet json_scan
//go:noescape
func hostScan(text unsafe.Pointer, size uint32, tokens unsafe.Pointer, capacity uint32) int32

//go:linkname allocate reflect.unsafe_New
func allocate(typ unsafe.Pointer) unsafe.Pointer

//go:linkname allocateArray reflect.unsafe_NewArray
func allocateArray(typ unsafe.Pointer, count int) unsafe.Pointer

type tokenReader struct {
	text   []byte
	tokens []token
	state  decodeState // The package's own, with the options and the first mismatch of types.
	failed error       // It ends the decoding.
	depth  int
	path   [maxDepth]*member
}

var tokenReaders = sync.Pool{New: func() any { return &tokenReader{tokens: make([]token, 256)} }}

// Gives nil if the host declines the text.
func scanByHost(text []byte) *tokenReader {
	reader := tokenReaders.Get().(*tokenReader)
	for {
		size := int(hostScan(unsafe.Pointer(unsafe.SliceData(text)), uint32(len(text)),
			unsafe.Pointer(&reader.tokens[0]), uint32(len(reader.tokens)*tokenSize)))
		if size < 0 {
			reader.release()
			return nil
		} else if size <= len(reader.tokens)*tokenSize {
			reader.text = text
			return reader
		}
		reader.tokens = make([]token, size/tokenSize*5/4)
	}
}

func (reader *tokenReader) release() {
	reader.text, reader.state.data, reader.state.savedError, reader.failed = nil, nil, nil, nil
	reader.state.useNumber, reader.state.disallowUnknownFields, reader.depth = false, false, 0
	tokenReaders.Put(reader)
}

func Unmarshal(text []byte, into any) error {
	if reader := scanByHost(text); reader != nil {
		return reader.readAndRelease(into)
	}
	return stdUnmarshal(text, into)
}

// Most decoders read one body. So the first read has room for all that the host takes, and the host
// decodes that if it is just one object or array. To read again could wait for a stream's next value.
var firstRead struct {
	sync.Mutex
	room [maxScanned]byte
}

func (dec *Decoder) readFirst() error {
	defer firstRead.Unlock()
	size, err := dec.r.Read(firstRead.room[:])
	dec.buf = append(dec.buf, firstRead.room[:size]...)
	return err
}

type failedReader struct{ error }

func (reader failedReader) Read([]byte) (int, error) { return 0, reader.error }

func (dec *Decoder) Decode(into any) error {
	if dec.buf != nil || dec.err != nil || !firstRead.TryLock() {
		return dec.stdDecode(into)
	}
	err := dec.readFirst()
	reader := scanByHost(dec.buf)
	if reader != nil && reader.tokens[0].kind >= kindArray {
		dec.scanp = int(reader.tokens[0].start + reader.tokens[0].size)
		dec.scan.bytes = int64(dec.scanp)
		reader.state.useNumber, reader.state.disallowUnknownFields = dec.d.useNumber, dec.d.disallowUnknownFields
		return reader.readAndRelease(into)
	} else if reader != nil {
		reader.release()
	}
	if err != nil {
		defer func(source io.Reader) { dec.r = source }(dec.r)
		dec.r = failedReader{err}
	}
	return dec.stdDecode(into)
}

func (reader *tokenReader) readAndRelease(into any) (err error) {
	if how, place := targetOf(into); how == nil {
		err = reader.state.init(reader.text).unmarshal(into)
	} else if reader.read(0, how, place) {
		err = reader.state.savedError
	} else {
		err = reader.failed
	}
	reader.release()
	return err
}

// What the value points to, unless that is for the package.
func targetOf(value any) (*plan, unsafe.Pointer) {
	place := headerOf(value).data
	if place == nil || reflect.TypeOf(value).Kind() != reflect.Pointer {
		return nil, nil
	}
	pointer := planOf(value)
	if how := pointer.element; how.reads != byPackage &&
		(pointer.reads != byPackage || how.reads == reflect.Pointer || how.reads == reflect.Interface && *(*any)(place) == nil) {
		return how, place
	}
	return nil, nil
}

// Decodes the token at an index into a place. False if that has failed.
func (reader *tokenReader) read(at uint32, how *plan, place unsafe.Pointer) bool {
	found := &reader.tokens[at]
	if how.reads == reflect.Pointer && found.kind != kindNull {
		pointer := (*unsafe.Pointer)(place)
		if how = how.element; *pointer == nil {
			*pointer = allocate(how.runtimeType())
		}
		place = *pointer
	}
	switch kind := how.reads; found.kind {
	case kindASCII, kindString:
		if kind == reflect.String {
			*(*string)(place) = string(reader.bytesOf(found))
			return true
		}
	case kindInteger, kindNumber:
		if kind == reflect.Float64 {
			*(*float64)(place) = found.float()
			return true
		} else if found.kind == kindInteger && storeInteger(int64(found.value), how, place) {
			return true
		}
	case kindFalse, kindTrue:
		if kind == reflect.Bool {
			*(*bool)(place) = found.kind == kindTrue
			return true
		}
	case kindObject:
		if kind == reflect.Struct {
			return reader.readStruct(at, how, place)
		} else if kind == reflect.Map {
			return reader.readMap(at, how, place)
		}
	case kindArray:
		if kind == reflect.Slice && (*sliceHeader)(place).capacity == 0 {
			return reader.readSlice(at, how.element, (*sliceHeader)(place))
		}
	case kindNull:
		if kind == reflect.Pointer || kind == reflect.Map {
			*(*unsafe.Pointer)(place) = nil
		} else if kind == reflect.Slice {
			*(*sliceHeader)(place) = sliceHeader{}
		}
		if kind != byPackage && kind != byUnmarshaler && kind != reflect.Interface {
			return true
		}
	}
	if how.reads == reflect.Interface && *(*any)(place) == nil {
		*(*any)(place) = reader.anyOf(at)
		return true
	}
	return reader.readByPackage(found, how, place)
}

func (found *token) float() float64 {
	if found.kind == kindInteger {
		return float64(int64(found.value))
	}
	return math.Float64frombits(found.value)
}

// Of a string.
func (reader *tokenReader) bytesOf(found *token) []byte {
	if found.kind == kindASCII {
		return reader.text[found.start+1 : found.start+found.size-1]
	}
	decoded := unsafe.Pointer(&reader.tokens[reader.tokens[0].next])
	return unsafe.Slice((*byte)(unsafe.Add(decoded, uint32(found.value))), found.value>>32)
}

// False unless the place is an integer that can hold the value.
func storeInteger(value int64, how *plan, place unsafe.Pointer) bool {
	spare := (64 - 8*how.size) & 63
	if how.reads >= reflect.Int && how.reads <= reflect.Int64 {
		if value<<spare>>spare != value {
			return false
		}
	} else if how.reads < reflect.Uint || how.reads > reflect.Uint64 || value < 0 || uint64(value)<<spare>>spare != uint64(value) {
		return false
	}
	switch how.size {
	case 8:
		*(*int64)(place) = value
	case 4:
		*(*int32)(place) = int32(value)
	case 2:
		*(*int16)(place) = int16(value)
	default:
		*(*int8)(place) = int8(value)
	}
	return true
}

func (reader *tokenReader) readStruct(at uint32, how *plan, place unsafe.Pointer) bool {
	const lowerCase = 0x2020202020202020
	tokens, members := reader.tokens, how.members
	if reader.state.disallowUnknownFields && reader.hasUnknownName(at, how) {
		return reader.readByPackage(&tokens[at], how, place)
	}
	// Names mostly come in the order of the fields, so each search goes on from the last.
	index := 0
	for at, end := at+1, tokens[at].next; at < end; at = tokens[at+1].next {
		name := &tokens[at]
		var found *member
		mayMatch, folded := name.kind != kindASCII, name.value|lowerCase
		for left := len(members); left > 0 && !mayMatch; left-- {
			one := &members[index]
			if index++; index == len(members) {
				index = 0
			}
			if one.prefix|lowerCase == folded && len(one.name)+2 == int(name.size) {
				mayMatch = true
				if one.prefix == name.value && (len(one.name) <= 8 || one.name == string(reader.bytesOf(name))) {
					found = one
				}
			}
		}
		if mayMatch && found == nil {
			found = how.memberNamed(reader.bytesOf(name))
		}
		if found != nil {
			reader.path[reader.depth] = found
			reader.depth++
			if !reader.read(at+1, found.plan, unsafe.Add(place, found.offset)) {
				return false
			}
			reader.depth--
		}
	}
	return true
}

func (reader *tokenReader) hasUnknownName(at uint32, how *plan) bool {
	for at, end := at+1, reader.tokens[at].next; at < end; at = reader.tokens[at+1].next {
		if how.memberNamed(reader.bytesOf(&reader.tokens[at])) == nil {
			return true
		}
	}
	return false
}

func (how *plan) memberNamed(name []byte) *member {
	for i := range how.members {
		if how.members[i].name == string(name) {
			return &how.members[i]
		}
	}
	wanted := cachedTypeFields(how.typ).byFoldedName[string(foldName(name))]
	for i := range how.members {
		if how.members[i].field == wanted {
			return &how.members[i]
		}
	}
	return nil
}

func (reader *tokenReader) readSlice(at uint32, element *plan, slice *sliceHeader) bool {
	count := int(reader.tokens[at].value)
	data := allocateArray(element.runtimeType(), count)
	*slice = sliceHeader{data, 0, count}
	for index, at := 0, at+1; index < count; index, at = index+1, reader.tokens[at].next {
		slice.length = index + 1
		if !reader.read(at, element, unsafe.Add(data, uintptr(index)*element.size)) {
			return false
		}
	}
	return true
}

func (reader *tokenReader) readMap(at uint32, how *plan, place unsafe.Pointer) bool {
	if how.element.reads == reflect.Interface {
		*(*map[string]any)(place) = reader.addMembers(at, *(*map[string]any)(place))
		return true
	}
	members := how.valueAt(place)
	if members.IsNil() {
		members.Set(reflect.MakeMapWithSize(how.typ, int(reader.tokens[at].value)))
	}
	var name string
	key, value := reflect.ValueOf(&name).Elem(), reflect.New(how.element.typ)
	for at, end := at+1, reader.tokens[at].next; at < end; at = reader.tokens[at+1].next {
		if !reader.read(at+1, how.element, value.UnsafePointer()) {
			return false
		}
		name = string(reader.bytesOf(&reader.tokens[at]))
		members.SetMapIndex(key, value.Elem())
		value.Elem().SetZero()
	}
	return true
}

func (reader *tokenReader) addMembers(at uint32, members map[string]any) map[string]any {
	if members == nil {
		members = make(map[string]any, reader.tokens[at].value)
	}
	for at, end := at+1, reader.tokens[at].next; at < end; at = reader.tokens[at+1].next {
		members[string(reader.bytesOf(&reader.tokens[at]))] = reader.anyOf(at + 1)
	}
	return members
}

func (reader *tokenReader) anyOf(at uint32) any {
	switch found := &reader.tokens[at]; found.kind {
	case kindFalse, kindTrue:
		return found.kind == kindTrue
	case kindInteger, kindNumber:
		if reader.state.useNumber {
			return Number(reader.text[found.start:][:found.size])
		}
		return found.float()
	case kindASCII, kindString:
		return string(reader.bytesOf(found))
	case kindArray:
		elements := make([]any, 0, found.value)
		for at++; at < found.next; at = reader.tokens[at].next {
			elements = append(elements, reader.anyOf(at))
		}
		return elements
	case kindObject:
		return reader.addMembers(at, nil)
	}
	return nil
}

func (reader *tokenReader) readByPackage(found *token, how *plan, place unsafe.Pointer) bool {
	state, text := &reader.state, reader.text[:found.start+found.size]
	var err error
	if how.reads == byUnmarshaler {
		if err = reflect.NewAt(how.typ, place).Interface().(Unmarshaler).UnmarshalJSON(text[found.start:]); err != nil {
			reader.setErrorContext()
		}
	} else {
		reader.setErrorContext()
		state.data, state.off = text, int(found.start)
		state.scan.reset()
		state.scanNext()
		err = state.value(how.valueAt(place))
	}
	if err != nil {
		reader.failed = state.addErrorContext(err)
	}
	return err == nil
}

func (reader *tokenReader) setErrorContext() {
	if reader.state.errorContext == nil {
		reader.state.errorContext = new(errorContext)
	}
	context := reader.state.errorContext
	context.Struct, context.FieldStack = nil, context.FieldStack[:0]
	for _, each := range reader.path[:reader.depth] {
		context.Struct, context.FieldStack = each.owner, append(context.FieldStack, each.path...)
	}
}
