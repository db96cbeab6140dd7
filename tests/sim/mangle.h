// Changes a message as a hostile sender might: in one field, to a value that is plausible or
// absurd. It goes by a type's own list of fields, so a new field is attacked at once.
#pragma once

#include <limits>
#include <utility>

#include "common/base/codec.h"
#include "common/base/time.h"
#include "sim/fakes/random.h"

namespace tercet::sim {

class Mangler {
 public:
  explicit Mangler(Random& random) : random_(random) {}

  void operator()(bool& value) { value = !value; }

  template <std::integral T>
  void operator()(T& value) {
    using Limits = std::numeric_limits<T>;
    const auto bits = uint64_t{static_cast<std::make_unsigned_t<T>>(value)};
    const uint64_t step = random_.percent(50) ? 1 : uint64_t{1} << random_.below(Limits::digits);
    const uint64_t choices[] = {bits + step,
                                bits - step,
                                step,
                                0,
                                static_cast<uint64_t>(Limits::max()),
                                static_cast<uint64_t>(Limits::min())};
    value = static_cast<T>(choices[random_.below(std::size(choices))]);
  }

  template <Enumeration T>
  void operator()(T& value) {
    value = static_cast<T>(random_.below(random_.percent(80) ? 6 : 256));
  }

  void operator()(Duration& value) {
    int64_t count = value.count();
    (*this)(count);
    value = Duration(count);
  }

  template <class Clock>
  void operator()(std::chrono::time_point<Clock, Duration>& value) {
    Duration since = value.time_since_epoch();
    (*this)(since);
    value = std::chrono::time_point<Clock, Duration>(since);
  }

  void operator()(Bytes& bytes) {
    const size_t at = random_.below(bytes.size() + 1);
    const uint64_t how = random_.below(4);
    if (how == 0) bytes.resize(at);
    if (how == 1) bytes.insert(at, random_.bytes(random_.between(1, 16)));
    if (how >= 2 && at < bytes.size()) (*this)(bytes[at]);
  }

  void operator()(SharedBytes& shared) {
    Bytes bytes(shared.view());
    (*this)(bytes);
    shared = SharedBytes(std::move(bytes));
  }

  template <class T>
  void operator()(std::vector<T>& items) {
    if (items.empty() || random_.percent(15)) items.emplace_back();
    const auto one = items.begin() + static_cast<ptrdiff_t>(random_.below(items.size()));
    const uint64_t how = random_.below(8);
    if (how == 0) items.erase(one);
    if (how == 1) items.push_back(T(*one));
    if (how >= 2) (*this)(*one);
  }

  template <class T>
  void operator()(std::optional<T>& maybe) {
    if (maybe && random_.percent(20)) return maybe.reset();
    (*this)(maybe ? *maybe : maybe.emplace());
  }

  template <Format First, class T>
  void operator()(Since<First, T>& field) {
    (*this)(field.value);
  }

  template <class... Ts>
  void operator()(std::variant<Ts...>& choice) {
    if (random_.percent(15)) {
      const std::variant<Ts...> blanks[] = {Ts{}...};
      choice = blanks[random_.below(sizeof...(Ts))];
    }
    std::visit(*this, choice);
  }

  template <HasFields T>
  void operator()(T& record) {
    std::apply(
        [&]([[maybe_unused]] auto&... field) {
          [[maybe_unused]] uint64_t countdown =
              random_.below(std::max<size_t>(sizeof...(field), 1));
          ((countdown-- == 0 ? (*this)(field) : void()), ...);
        },
        record.fields());
  }

 private:
  Random& random_;
};

}  // namespace tercet::sim
