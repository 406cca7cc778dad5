#pragma once

#include "base/callback.h"
#include "tools/bench/load/ledger.h"
#include "tools/bench/load/request.h"

namespace tercet::bench {

// Turns one thread's requests into commands, and judges every reply against the ledger.
class Referee final : public Speaker {
 public:
  struct Findings {
    Callback<std::string> wrong;
    Task unchecked;
    Callback<std::string_view> foreign;  // A survey found that this key holds someone else's data.
  };

  Referee(const Options& options, Ledger& ledger, Findings findings);

  // A write holds its keys from BeginWrite to EndWrite, through any attempts that were refused.
  void BeginWrite(const Request& request);
  void EndWrite(const Request& request, Outcome outcome, Instant now);

  void Encode(Request& request, Instant now, std::string& out) override;
  void Judge(Request& request, wire::Reply reply, Instant now) override;

 private:
  void EncodeWrite(Request& request, std::string& out);
  void EncodeSet(Request& request, Key key, size_t more_words, std::string& out);
  void EncodePair(Request& request, Key key, std::string& out);
  void EncodeAppend(Request& request, std::string& out);
  void EncodeRead(Request& request, Instant now, std::string& out);
  void EncodeMget(const Request& request, std::string& out);
  // Of the keys that a request names, or else covers, in order.
  template <class Visit>
  void ForEachRead(const Request& request, Visit visit) const;

  void Survey(Meter meter, wire::Reply reply);
  // Each returns false if the reply does not even have the right form.
  bool JudgeWrite(Request& request, wire::Reply reply);
  bool JudgeMessage(Request& request, const wire::Token& token);
  bool JudgeCounter(const Request& request, const wire::Token& token);
  bool JudgeValues(const Request& request, wire::Reply reply, Instant now);
  bool JudgePairs(const Request& request, wire::Reply reply, Instant now);
  bool JudgeBlocks(const Request& request, wire::Reply reply, Instant now);
  bool JudgeValue(const Request& request, Key key, Version floor, const wire::Token& token, Instant now);
  void Wrong(const Request& request, const Name& key, std::string_view what);

  const Options& options_;
  Ledger& ledger_;
  const Dataset& dataset_;
  Findings findings_;
  std::string scratch_;
};

}  // namespace tercet::bench
