#pragma once

#include <memory>

#include "base/cluster_config.h"

struct ssl_ctx_st;

namespace wavelength {

class MetricRegistry;

// The contents of a process's TLS files at one time. Immutable and cheap to copy.
class CertificateSet {
 public:
  // TlsContext::Load describes the parameters.
  static Result<CertificateSet> Load(const TlsConfig& files, const std::string& host,
                                     const std::string& public_host);

  // Fails if the peers would refuse one of the certificates.
  Status ValidateReplacement(const CertificateSet& former) const;
  void ExportMetrics(MetricRegistry& metrics) const;

  // A session keeps it alive, together with the public certificate.
  ssl_ctx_st* context() const { return context_.get(); }

 private:
  TlsConfig files_;
  std::string host_;
  std::string public_host_;
  std::shared_ptr<ssl_ctx_st> context_;
};

}  // namespace wavelength
