#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "base/result.h"

// The credentials that a process reads from files, and reads again on SIGHUP.
namespace wavelength {

class MetricRegistry;

class CredentialSource {
 public:
  using Commit = std::function<void()>;

  virtual ~CredentialSource() = default;

  // Reads the files and changes nothing. The result puts their contents into use.
  virtual Result<Commit> PrepareReload() = 0;
  virtual void ExportMetrics(MetricRegistry& /*metrics*/) const {}
};

// The process's reloads and metrics cover `source` until it is destroyed.
void RegisterCredentialSource(std::weak_ptr<CredentialSource> source);
// Reloads every source in the order of registration, or none if one fails.
Status ReloadCredentials();
void ExportCredentialMetrics(MetricRegistry& metrics);

// An immutable value that a reload replaces. Thread-safe. T may have the methods ExportMetrics and
// ValidateReplacement; the latter gets the former value, and can refuse one that a reload has
// loaded.
template <typename T>
class Reloadable final : public CredentialSource {
 public:
  using Loader = std::function<Result<T>()>;

  static Result<std::shared_ptr<const Reloadable>> Load(Loader load) {
    WL_ASSIGN_OR_RETURN(T value, load());
    auto reloadable = std::make_shared<Reloadable>();
    reloadable->load_ = std::move(load);
    reloadable->value_ = std::make_shared<const T>(std::move(value));
    RegisterCredentialSource(reloadable);
    return reloadable;
  }

  std::shared_ptr<const T> GetValue() const {
    const std::lock_guard lock(mutex_);
    return value_;
  }

 private:
  Result<Commit> PrepareReload() override {
    WL_ASSIGN_OR_RETURN(T value, load_());
    if constexpr (requires { value.ValidateReplacement(value); }) {
      WL_RETURN_IF_ERROR(value.ValidateReplacement(*GetValue()));
    }
    return [this, replacement = std::make_shared<const T>(std::move(value))] {
      const std::lock_guard lock(mutex_);
      value_ = replacement;
    };
  }

  void ExportMetrics(MetricRegistry& metrics) const override {
    if constexpr (requires { value_->ExportMetrics(metrics); }) GetValue()->ExportMetrics(metrics);
  }

  Loader load_;
  mutable std::mutex mutex_;
  std::shared_ptr<const T> value_;
};

}  // namespace wavelength
