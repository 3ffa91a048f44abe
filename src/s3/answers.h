// What the body of a server's answer says.
#pragma once

#include <boost/property_tree/xml_parser.hpp>
#include <sstream>

#include "s3/http.h"

namespace plasmid::s3 {

using Xml = boost::property_tree::ptree;

// Empty if it is no XML. A server that is at work sends spaces first.
inline Xml xml_of(const Response& response) {
  Xml tree;
  try {
    std::istringstream text(response.body);
    read_xml(text >> std::ws, tree, boost::property_tree::xml_parser::no_comments);
  } catch (const boost::property_tree::xml_parser_error&) {
    tree.clear();
  }
  return tree;
}

// Those under the root, which not all servers name alike.
inline Xml fields_of(const Response& response) {
  Xml whole = xml_of(response);
  Xml fields;
  if (!whole.empty()) fields.swap(whole.front().second);
  return fields;
}

// With an empty name, whether the body is whole XML.
inline bool has_field(const Response& response, const std::string& name) {
  return name.empty() ? !xml_of(response).empty() : !fields_of(response).get(name, "").empty();
}

inline std::string error_code_of(const Response& response) {
  if (response.body.find("<Error") == std::string::npos) return "";
  return xml_of(response).get("Error.Code", "");
}

// The end of a multipart upload can fail after its status of 200 has been sent.
inline bool is_success(const Response& response) {
  return response.status / 100 == 2 && (response.body.find("<Error") == std::string::npos ||
                                        xml_of(response).count("Error") == 0);
}

}  // namespace plasmid::s3
