//go:build !goexperiment.jsonv2

// Reflection is dear in a guest. So each type gets a plan once, by which its values are then read and
// written in place. Any value that is unusual, and every error, is left to the package's own code.

package json

import (
	"internal/goversion"
	"reflect"
	"strings"
	"sync"
	"unsafe"
)

type plan struct {
	typ  reflect.Type
	size uintptr
	// Each is the type's kind, or one of the two below.
	reads, writes reflect.Kind
	element       *plan // Of a pointer, slice or map.
	members       []member
}

const (
	byPackage     = reflect.Invalid
	byUnmarshaler = reflect.Func
)

type member struct {
	*field
	prefix uint64 // The first eight bytes of its name.
	offset uintptr
	plan   *plan
	owner  reflect.Type
	path   []string // What it adds to the Field of an UnmarshalTypeError.
}

type sliceHeader struct {
	data             unsafe.Pointer
	length, capacity int
}

type interfaceHeader struct{ typ, data unsafe.Pointer }

func headerOf(value any) interfaceHeader { return *(*interfaceHeader)(unsafe.Pointer(&value)) }

func (how *plan) runtimeType() unsafe.Pointer {
	return (*interfaceHeader)(unsafe.Pointer(&how.typ)).data
}

func (how *plan) valueAt(place unsafe.Pointer) reflect.Value {
	return reflect.NewAt(how.typ, place).Elem()
}

var plans struct {
	sync.Mutex
	all    map[reflect.Type]*plan
	recent [127]*plan // These need no lock, since a guest has one thread.
}

// The value must not be nil.
func planOf(value any) *plan {
	typ := headerOf(value).typ
	recent := &plans.recent[uintptr(typ)%uintptr(len(plans.recent))]
	found := *recent
	if found == nil || found.runtimeType() != typ {
		plans.Lock()
		if plans.all == nil {
			plans.all = map[reflect.Type]*plan{}
		}
		found = makePlan(reflect.TypeOf(value))
		*recent = found
		plans.Unlock()
	}
	return found
}

func makePlan(typ reflect.Type) *plan {
	if known := plans.all[typ]; known != nil {
		return known
	}
	made := &plan{typ: typ, size: typ.Size(), reads: readingKind(typ), writes: writingKind(typ)}
	plans.all[typ] = made
	switch typ.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map:
		made.element = makePlan(typ.Elem())
	case reflect.Struct:
		if made.reads == reflect.Struct || made.writes == reflect.Struct {
			made.addMembers()
		}
	}
	return made
}

func hasMethodsOf[Interface any](typ reflect.Type) bool {
	wanted := reflect.TypeFor[Interface]()
	return typ.Implements(wanted) || reflect.PointerTo(typ).Implements(wanted)
}

// The type's kind, if its methods are all that can make it unusual.
func usualKind(typ reflect.Type) reflect.Kind {
	kind := typ.Kind()
	if typ == numberType || kind == reflect.Func || kind == reflect.Interface && typ != reflect.TypeFor[any]() ||
		kind == reflect.Pointer && typ.Name() != "" || kind == reflect.Map && typ.Key() != reflect.TypeFor[string]() {
		return byPackage
	}
	return kind
}

func readingKind(typ reflect.Type) reflect.Kind {
	kind := usualKind(typ)
	if kind == reflect.Pointer {
		// An error would name the outermost of several pointers.
		if inner := typ.Elem(); inner.Kind() == reflect.Pointer || inner.Kind() == reflect.Interface || readingKind(inner) == byPackage {
			return byPackage
		}
	} else if hasMethodsOf[Unmarshaler](typ) && typ.Name() != "" && kind != byPackage {
		return byUnmarshaler
	} else if hasMethodsOf[Unmarshaler](typ) || hasMethodsOf[interface{ UnmarshalText([]byte) error }](typ) {
		return byPackage
	}
	return kind
}

func writingKind(typ reflect.Type) reflect.Kind {
	if hasMethodsOf[Marshaler](typ) || hasMethodsOf[interface{ MarshalText() ([]byte, error) }](typ) ||
		typ.Kind() == reflect.Slice && typ.Elem().Kind() == reflect.Uint8 {
		return byPackage
	}
	return usualKind(typ)
}

func (how *plan) addMembers() {
	fields := cachedTypeFields(how.typ).list
	for i := range fields {
		added := member{field: &fields[i], owner: how.typ}
		copy((*[8]byte)(unsafe.Pointer(&added.prefix))[:], added.name)
		own := reflect.StructField{Type: how.typ}
		for depth, index := range added.index {
			if own.Type.Kind() != reflect.Struct { // It is an embedded pointer.
				how.reads, how.writes = byPackage, byPackage
				return
			}
			if depth > 0 && goversion.Version >= 24 {
				added.path = append(added.path, own.Name)
			}
			own = own.Type.Field(index)
			added.offset += own.Offset
		}
		if added.quoted || !own.IsExported() || !needsNoEscape(added.name) {
			how.reads, how.writes = byPackage, byPackage
		} else if strings.Contains(own.Tag.Get("json"), ",omitzero") {
			how.writes = byPackage
		}
		added.path, added.plan = append(added.path, added.name), makePlan(own.Type)
		how.members = append(how.members, added)
	}
}
