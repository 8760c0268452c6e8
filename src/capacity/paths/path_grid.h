#pragma once

#include <algorithm>
#include <cstddef>
#include <numeric>
#include <vector>

namespace wavelength {

// The path from one origin to one destination, which is a region or a relay.
struct PathIndex {
  size_t origin = 0;
  size_t destination = 0;
};

// The paths from each of `origins` to each of `destinations`. Both are sorted.
struct PathSet {
  std::vector<size_t> origins;
  std::vector<size_t> destinations;

  size_t size() const { return origins.size() * destinations.size(); }

  bool ContainsPath(PathIndex path) const {
    return std::ranges::binary_search(origins, path.origin) &&
           std::ranges::binary_search(destinations, path.destination);
  }

  void VisitPaths(const auto& visit) const {
    for (const size_t origin : origins) {
      for (const size_t destination : destinations) visit(PathIndex{origin, destination});
    }
  }

  bool operator==(const PathSet&) const = default;
};

// Returns 0 to `count` - 1.
inline std::vector<size_t> ListIndexes(size_t count) {
  std::vector<size_t> indexes(count);
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

// One value for each path.
template <typename Value>
class PathGrid {
 public:
  PathGrid(size_t origin_count, size_t destination_count, Value value = {})
      : all_paths_{ListIndexes(origin_count), ListIndexes(destination_count)},
        values_(all_paths_.size(), value) {}

  const PathSet& all_paths() const { return all_paths_; }
  PathSet SelectOrigin(size_t origin) const { return {{origin}, all_paths_.destinations}; }
  PathSet SelectDestination(size_t destination) const {
    return {all_paths_.origins, {destination}};
  }

  Value& operator[](PathIndex path) { return values_[GetOffset(path)]; }
  const Value& operator[](PathIndex path) const { return values_[GetOffset(path)]; }

  Value SumValues(const PathSet& paths) const {
    Value sum{};
    paths.VisitPaths([&](PathIndex path) { sum += (*this)[path]; });
    return sum;
  }

  size_t CountValue(const PathSet& paths, Value value) const {
    size_t count = 0;
    paths.VisitPaths([&](PathIndex path) { count += (*this)[path] == value; });
    return count;
  }

  void FillPaths(const PathSet& paths, Value value) {
    paths.VisitPaths([&](PathIndex path) { (*this)[path] = value; });
  }

 private:
  size_t GetOffset(PathIndex path) const {
    return path.origin * all_paths_.destinations.size() + path.destination;
  }

  PathSet all_paths_;
  std::vector<Value> values_;
};

}  // namespace wavelength
