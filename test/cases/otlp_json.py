"""Writes OTLP profiles in JSON."""
import json


def otlp_profiles(profiles):
    """A request in OTLP/JSON. Each profile is its resource's attributes and its end, and has 10 samples of one function."""
    def value(v): return {"arrayValue": {"values": [value(x) for x in v]}} if isinstance(v, list) else {"stringValue": v}
    return json.dumps({
        "dictionary": {"stringTable": ["", "samples", "count", "cpu", "nanoseconds", "work"], "mappingTable": [{}], "functionTable": [{}, {"nameStrindex": 5}], "linkTable": [{}], "attributeTable": [{}],
                       "locationTable": [{}, {"lines": [{"functionIndex": 1}]}], "stackTable": [{}, {"locationIndices": [1]}]},
        "resourceProfiles": [{"resource": {"attributes": [{"key": k, "value": value(v)} for k, v in resource.items()]}, "scopeProfiles": [{"scope": {"name": "case"}, "profiles": [{
            "sampleType": {"typeStrindex": 1, "unitStrindex": 2}, "periodType": {"typeStrindex": 3, "unitStrindex": 4}, "period": "10000000",
            "timeUnixNano": str((end - 1) * 10**9), "durationNano": "1000000000", "samples": [{"stackIndex": 1, "values": ["10"]}]}]}]} for resource, end in profiles]})
